# The size of the code

The second release's program linked 65,286 lines, of which 8,265 were test apparatus. The aim for the third was fewer, new features included. It was missed.
Moving the apparatus to `hustings-lab` was the one large gain, and pairs, the help desk, hosting, moves and the defences against a lying replica added more than that.

## What was tried

| option | lines | cost | taken |
| --- | --- | --- | --- |
| Delete what `deadcode` finds, and what a search of the types finds that it cannot | about −30 | none. It finds only five functions, since any use of reflection keeps every exported method alive. The rest are small helpers that many tests share. | yes |
| Merge repeated code | 0 | The longest runs that two product files share are import blocks and struct declarations. | |
| One table of commands in place of 27 `init` functions | about −50 | none | yes |
| Write the last step of a credential product as a loop over its columns | −320 | none that could be measured | yes |
| Also write each term of a product as one call | −310 more | Signing and checking took 4 to 23% longer than with the loop alone. Each inlined call leaves a no-op instruction behind. | no |
| Also carry in a loop | −90 more | 9 to 25% longer than with the loop alone | no |
| One field on Go's portable `simd` package, for both widths | about −600 | Not built. That package falls back on emulation where a processor lacks VPCLMULQDQ, as Skylake and Zen 2 do. | no |
| Move the voter's commands to a third program | about −2,300 | Not built. It would lower the figure, and leave just as much to read. | no |

The times are the least of 30 runs of `BenchmarkPaths` for each of its six tuned cases, taken in turn on a busy machine.

Giving the replica's health, endorsing and reports, and the keyholder's shuffling, a package each added about 160 lines. They were split all the same, since each can now be read alone.

## Making elections of version 1 in tests

The rehearsal's test and one browser test still make such an election, by editing its manifest. No product code serves them. The stored polls of the first release
cannot take their place: they meet no cheating mixer while they finish, and no browser.

# The size of the code

The second release's program linked 65,286 lines, of which 8,265 were test apparatus. The aim for the third was fewer, new features included. It was missed: the program links 67,241.
The part that an auditor must read, which is all that the package `audit` links, fell from 27,397 to 26,649. These count every line of the project's own Go files in the tuned build, without tests.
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

## A reading of the whole

The first attempt had searched with tools, and left 67,934 lines. Then models that had not written them read nearly all of the packages from end to end, to delete what an auditor need not read.
The aim was 3,100 lines. They found about 1,100, and a mixer's saved log and fixes took about 400 of that back. So the guess that hasty work had left whole mechanisms twice was wrong: the club, the desk and the
checklist were already thin layers on shared code.

| option | operators' lines | cost | taken |
| --- | --- | --- | --- |
| Carry the replicas' signatures on the transport that consensus has, and smaller changes to the replica | −380 | A review then found that a liar could pile up signatures on a lock that consensus needs, which was fixed. | yes |
| One way for every command to load a party and make a change | −217 | Half of that is the headers of small files that were merged. | yes |
| One kind of write-once file, announcement and handler in the mixer, issuer and node | −151 | none | yes |
| One way for the registrar to begin a run, lock and send one mail | −123 | none | yes |
| Each entry of the mix holds its own rules | −120 | none | yes |
| One estimate of the quotient for credential products, and other second ways of doing one thing | −140 | none | yes |
| Move the board's client and the reader of BLT files out of what a checker links | +73 | The auditor's part loses 1,425 lines that no check runs. | yes |
| One routine for a credential's add, subtract and carry | about −90 | 1 to 2% slower | no |
| A credential's product as a loop over rows; its square too | about −350; −650 | 2 to 17% slower; 10 to 34% | no |
| A shorter prover of receipts | not counted | up to nine times slower | no |
| Drop the sharded search for duplicate members, and the sorted inserts | about −100 | Not built. They make the import of 6 million members quick. | no |

The arithmetic's costs are median ratios of 600 turns in one process, on a busy machine. The square's are from 30 runs.

What is left to cut would cost speed or a feature, or would only move lines to another program. The reading paid in another way: it found more than a dozen faults. The worst were a mixer's entry that the board took and the
second checker refused, and letters that were lost when several clerks printed at once.

## Making elections of version 1 in tests

The rehearsal's test and one browser test still make such an election, by editing its manifest. No product code serves them. The stored polls of the first release
cannot take their place: they meet no cheating mixer while they finish, and no browser.

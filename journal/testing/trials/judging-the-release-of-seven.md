# The judge's whole set on release 7

Each of the 160 scenarios ran once, on cores of its own. Twenty short ones, most of them for the mix, ran at fd1f672a beside other work. The other 140 ran at d42d11a7, which has the slower beat of a quiet board, on an otherwise idle machine of 32 cores, in 56 minutes.

**147 held, 9 controls failed as they must, and four broke.** Outside the controls, no run lost a receipt, counted anyone twice or showed a fork.

| scenario | broke | what its history shows | since then |
| --- | --- | --- | --- |
| `reopen` | D10 | One member was called late, 21 ms after an extension. | It is [fixed](../../closing/bugs/late-just-after-an-extension.md), and the scenario then held once. |
| `tenfold-issuers` | D52 | The slowest 10 s served 60% of the limit. | It is [still open](../../voting/the-sag-under-a-crowd.md). |
| `backlog-drain` | D52 | The slowest 10 s served 75% of the limit, and the backlog stood for over 180 s. | The same. |
| `slices-wipe` | set-up | The cores were full, and too few voted for the list to be decrypted in slices. Every promise held. | This run says nothing about slices. |

The fix to the officer's extension came after the whole set, and only `reopen` ran with it.

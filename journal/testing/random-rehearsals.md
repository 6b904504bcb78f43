# Random rehearsals, and old failures tried again

Each schedule came from `hustings rehearse random SEED`, and ran once with `--suite test-small`. Five or six ran at a time on six cores, which were full.

| seeds | commit | outcome |
| --- | --- | --- |
| 9001 to 9078 | ccf8106 | All 78 passed. |
| 9079 to 9113 | 0ee8f1a | All 35 passed. |
| 9114 to 9200, eleven at a time on twelve cores | 5f73a3c | All 87 passed. |

## Failures that were never explained

The review of the third release listed seven. These tries were on 049f1cb, on three busy cores. None failed, so no cause is any better known.

| failure | tried again |
| --- | --- |
| [The even split](../board/lying-replica.md) | `TestAnEvenSplitIsNeverAppliedAndItsLeaderIsBarred`, 25 times |
| The rehearsal of seed 2027, which hung | Once, as was seed 1037. [A lost pause](bugs/rehearsal-lost-pause.md) has since been reproduced and fixed. |
| [An issuer that took over 8 s](tests-on-busy-machines.md) | the issuer's tests, three times on two cores |
| [Pebble that never answered](tests-on-busy-machines.md) | `TestACMEGetsOneCertificateAndKeepsIt`, 15 times |
| [Running out of files](../operating/joining.md) | only by the board's tests in every run of `make test` |
| [Three replicas that did not hear the leader](../voting/cost-per-voter.md) | Not tried. It was seen on separate machines. |
| [A narrow mixer's slow completion](../mix/transfers.md) | Not tried as it was. A reader on a narrow link [fetched the log from every replica at once](../mix/bugs/narrow-link-overhead.md), which would fit. |

## Two runs of a tester that broke D10

A tester of the count ran 20 nodes and their voters on one core, with a grace period of 10 s, and then gave the officer's stop. In two runs, 210 and 192 members who had begun in time got no receipt, and in the first 71 of them had a credential.
The core was full, and the wait [for a stall's queue](../closing/bugs/a-stall-before-the-stop.md) is at most 30 s. The devices starved along with the nodes, so they may have missed the 10 s by themselves. The runs kept no history, and that cause is not shown.

## The fifth release

Three ran at a time on three cores, which were full.

| seeds | commit | outcome |
| --- | --- | --- |
| 12001 to 12081 | 71c1c854 | 79 passed. 12004 and 12062 failed. |
| 12082 to 12172 | 8223daae | All 91 passed. |
| 12173 to 12200 | 93c31fd6 | All 28 passed. |

Both failures said that a replica had served a checkpoint that does not stand. In both, the order to lie had been passed on, since its first holder could not show the lie in time, and the check knew only of the last holder.
ede8d359 notes every holder. Those runs did not log who held the order first, so the cause is inferred from the times. Every ballot was saved and counted in both.

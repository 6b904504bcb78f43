# What the sixth release's fixes cost a voter and the mix

Release 5.0.0 (b317e9f4) and 32efc9a0 ran in turn, three times each, on one virtual machine with 32 cores of an AMD EPYC. Each run was `hustings rehearse` with 150,000 members, an STV contest and a motion, and no faults. 1,000 voters a second came for 5 s, and then 3,000 for 30 s. Every run saved 94,188 ballots and passed its checks.

| run | code | median wait, ms | p99, ms | nodes' processor time in the poll, s | and after the close, s | close to verified, s | waiting for the host's cores, s |
| --- | --- | --: | --: | --: | --: | --: | --: |
| 1 | 5.0.0 | 223 | 449 | 591 | 166 | 6.4 | 128 |
| 2 | new | 237 | 1,779 | 571 | 158 | 6.2 | 209 |
| 3 | 5.0.0 | 243 | 1,000 | 550 | 150 | 5.6 | 136 |
| 4 | new | 3,352 | 6,725 | 521 | 158 | 6.7 | 451 |
| 5 | 5.0.0 | 8,422 | 10,674 | 526 | 173 | 8.8 | 683 |
| 6 | new | 3,424 | 6,663 | 506 | 169 | 7.4 | 470 |

Processor time shows no cost, in the poll or in the mix.

The waits settle nothing. The new code's are worse in two pairs of three. But other tenants took more and more of the host, and the waits of both rise with the last column. They need measuring again on a quiet machine.

## Again, with the mixers' own checks

The same rehearsal ran with 3ee15114, in which each mixer checks its shares and proofs before they leave. The host was quieter.

| run | code | median wait, ms | p99, ms | nodes' processor time in the poll, s | and after the close, s | close to verified, s | waiting for the host's cores, s |
| --- | --- | --: | --: | --: | --: | --: | --: |
| 1 | 5.0.0 | 238 | 415 | 567 | 168 | 6.4 | 159 |
| 2 | new | 257 | 553 | 550 | 176 | 6.6 | 176 |
| 3 | 5.0.0 | 251 | 455 | 548 | 167 | 6.6 | 180 |
| 4 | new | 306 | 656 | 547 | 176 | 7.2 | 253 |
| 5 | 5.0.0 | 330 | 553 | 534 | 160 | 6.4 | 239 |
| 6 | new | 271 | 597 | 546 | 177 | 7.2 | 208 |

By the medians, the mix takes 5% more processor time, and the result 12% longer. The p99 of a voter's wait is worse in all three pairs, by 8% to 44%. The poll's processor time is the same.

## A third time, on a quiet host

24667c5e adds the fixes for crowds. By the last pair nothing else used the host.

| run | code | median wait, ms | p99, ms | nodes' processor time in the poll, s | and after the close, s | close to verified, s | waiting for the host's cores, s |
| --- | --- | --: | --: | --: | --: | --: | --: |
| 1 | 5.0.0 | 168 | 276 | 560 | 168 | 6.5 | 113 |
| 2 | new | 148 | 333 | 543 | 163 | 5.9 | 81 |
| 3 | 5.0.0 | 131 | 202 | 535 | 144 | 5.2 | 24 |
| 4 | new | 126 | 200 | 530 | 145 | 5.2 | 3 |
| 5 | 5.0.0 | 122 | 186 | 519 | 142 | 5.0 | 1 |
| 6 | new | 121 | 186 | 528 | 143 | 5.1 | 2 |

In that pair every figure is within 2%, so the earlier differences were probably the host's. A mix of millions, where the mixers' own checks may weigh more, was not timed.

## A fourth time, with one line for claims and turns

This is cb6038c1.

| run | code | median wait, ms | p99, ms | nodes' processor time a voter, ms | close to verified, s | closing time to verified, s | waiting for the host's cores, s |
| --- | --- | --: | --: | --: | --: | --: | --: |
| 1 | 5.0.0 | 137 | 354 | 5.42 | 5.17 | 6.38 | 31 |
| 2 | new | 123 | 191 | 5.12 | 4.97 | 7.06 | 1 |
| 3 | 5.0.0 | 121 | 185 | 5.06 | 4.87 | 6.20 | 2 |
| 4 | new | 137 | 248 | 5.29 | 5.14 | 7.25 | 47 |
| 5 | 5.0.0 | 122 | 204 | 5.07 | 4.84 | 6.94 | 9 |
| 6 | new | 120 | 183 | 5.11 | 5.05 | 7.16 | 1 |

The waits follow the host. Counted from the closing time, the result is later in all three pairs, by 0.2 to 1.1 s. A new device receives 105.8 KB, where it received 101.3.

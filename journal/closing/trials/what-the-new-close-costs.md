# What stamps and test votes cost a voter and the mix

Release 6.0.0 (6a4adab5) and 7f5949c8 ran in turn, three times each, on one virtual machine with 32 cores of an AMD EPYC that ran nothing else. Each run was `hustings rehearse` with 150,000 members, an STV contest and a motion, and no faults. 1,000 voters a second came for 5 s, and then 3,000 for 25 s. Every run saved and counted 79,636 ballots.

| run | code | median wait, ms | p99, ms | nodes' processor time in the poll, s | and after the close, s | close to verified, s | stop to verified, s | waiting for the host's cores, s |
| --- | --- | --: | --: | --: | --: | --: | --: | --: |
| 1 | 6.0.0 | 121 | 201 | 447 | 138 | 4.99 | 6.45 | 10.4 |
| 2 | new | 119 | 195 | 447 | 125 | 4.51 | 7.16 | 2.4 |
| 3 | 6.0.0 | 114 | 179 | 412 | 120 | 4.29 | 5.75 | 1.0 |
| 4 | new | 116 | 186 | 439 | 122 | 4.34 | 7.12 | 0.7 |
| 5 | 6.0.0 | 114 | 176 | 403 | 121 | 4.30 | 5.80 | 0.6 |
| 6 | new | 116 | 184 | 433 | 121 | 4.34 | 5.71 | 1.0 |

The time from the close to the verified result is the same: the medians' ratio is 1.01. In the two quiet pairs the nodes take 7% more processor time in the poll, and the slowest hundredth waits 4% longer. Each vote now has one more request, for its stamp, which is the likely cause. It was not profiled. The whole machine, with the generated voters, took 10% more.

The time from the stop flatters the new rule. A rehearsal's officer ends the poll as well as stopping it. A real poll in which a member has left their ballot unfinished waits for 70 s of quiet.

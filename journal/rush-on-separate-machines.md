# The rush on separate machines

## The question

One machine of 32 cores holds about 1,500 new devices a second with all twenty nodes and the load on it, so it cannot say which role gives way first on the road to 30,000.
Which role is full first when each has machines of its own, at what rate, and in which code?

## The first answer

At 1a5831a6, on 46 machines: 8 cores for each replica, issuer and intake node, three more for ballot fronts, ten for twenty claim fronts, twelve for the load, and 4 cores for each mixer.
Each step lasted 10 s. Members thought for 3 s, and the page itself was taken as served elsewhere. The history check passed. It is one run.

| arrivals a second | median, ms | p99, ms | cores in use, all nodes |
| --: | --: | --: | --: |
| 3,000 | 222 | 310 | 26 |
| 10,000 | 272 | 413 | 47 |
| 15,000 | 320 | 596 | 61 |
| 20,000 | 498 | 993 | 75 |
| 25,000 | 617 | 5,177 | 87 |
| 30,000 | 877 | 10,249 | 100 |

We had expected the board to fill first, since it missed 60,000 entries a second on one machine. No role was full: replicas were 45% busy, issuers 22%, and fronts of both kinds about 67%.
The load's machines were 67% to 90% busy, and started 1% of all devices over 0.9 s late. Two serial stages showed:

- The goroutine that runs the agreement spent 7.5 s of every 10 in checking entries, so views grew longer with the load.
- The queues of new connections overflowed at five of the six ballot fronts, while a third of their processor time was idle.

A first try was lost, because the profiler that we had linked in killed a few processes as they replaced themselves by the second program.

## The second question

With both serial stages removed, do 240 cores hold [30,000 a second for two minutes](../docs/workloads/rush-30000.json), while a front and then a replica are killed?

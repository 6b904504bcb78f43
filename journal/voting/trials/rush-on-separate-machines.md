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

With both serial stages removed, do 240 cores hold [30,000 a second for two minutes](../../../docs/workloads/rush-30000.json), while a front and then a replica are killed?

## The second answer

They do, in one run at 4aba3737. [The manual](../../testing/trials/figures-before-the-seventh-release.md#a-voters-wait) has the waits. Five replicas had 8 cores, five issuers 4, nine machines for ballots 8, and thirteen machines for 26 claim fronts 8. Twenty more made the load.
Of 59 such machines we had left out the four whose host took most of their time. The nodes cost 4.2 ms a voter, or 84 X: claim fronts 1.65, ballot fronts and intake nodes 1.0, replicas 0.70, mixers 0.50 and issuers 0.37. No server was over 67% busy.

The whole run's p99 is just under the goal of 1 s, but **the 30 s around the jump are not,** at 1.1, 2.2 and 1.2 s. The generators were up to 2.5 s late in the worst of those seconds, and the waits include that. We did not separate their part from the nodes'.
The queues of new connections no longer overflowed at the three ballot fronts that we looked at. We did not repeat the run, since the hosts had become busy by then.

## Ten times the limit, with the load on other machines

On one machine the load's cores may slow the nodes', which would explain [that miss](../handshakes-for-nobody.md). So we gave the nodes their seven cores on two machines, and the load four others. The two were among those that we had left out above.
In rising steps the limit was about 400 a second, and service stayed at 354 or more up to 900 arrivals a second. Under 3,000 a second it was 260 to 315 in each 10 s, or 66% to 79%. So the guess was wrong, or not the whole cause.
That run was cut off after 50 s of the crowd, and has no history check.

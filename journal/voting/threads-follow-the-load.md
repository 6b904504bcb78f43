# Threads follow the load

**Problem.** With 20 nodes on one machine, Go's scheduler was the largest single cause in the profile, at over a fifth. Each goroutine that becomes ready wakes a sleeping thread, which searches every other thread's queue and goes back to sleep.
A node that needs one core of 32 does that for nearly every request. Earlier tries with a fixed small number of threads were [dropped](cost-per-voter.md#what-lowered-the-cost), since such a node would meet a rush with two cores.

**Design.** Ten times a second, a server measures its own processor time. A steady load gets half as many threads again as it uses, and at least two. A load that fills its threads gets every core at once, and so does an idle server, so that a first burst waits for nothing.
The mix is left alone: from the close on, and in a mixer always, the threads stay as they were.

These are processor milliseconds for a new device over all nodes, and the median wait, on 32 cores. Each is one run with a fixed number of threads, on top of [HTTP/1.1](one-request-at-a-time.md).

| threads | 1,000 a second | 2,000 a second |
| --- | --- | --- |
| 32 | 7.9, 161 ms; 7.9, 159 ms | 7.6, 202 ms; 7.3, 176 ms |
| 4 | 7.3, 157 ms | 6.8, 160 ms |
| 3 | 7.2, 155 ms | 6.6, 164 ms |
| 2 | 6.8, 161 ms | 5.9, 180 ms |

**My wrong guess** was that waits would grow, as they had on eight busy cores. They did not. A round's check is only a few pieces at these rates.

While the threads are fewer than the cores, the kernel may also end a sleep 1.2 ms late, in place of 0.4. Go's monitor thread then wakes less often. With that slack in every node, one run took 6.5 ms a device, beside 7.3 without it.

**What needed care.** A host that takes half of a virtual core's time makes full threads look half idle, and they would never grow. So a long queue of goroutines at two ticks in a row also counts as full.
The gate and the loops go on sizing themselves by the cores, so no bound on a flood has changed.

The gain is in time that a machine with one node would have left idle. It counts where nodes or elections share a machine, which under a charter they all do.

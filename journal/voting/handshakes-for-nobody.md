# Handshakes for nobody

**Problem.** The judge's `backlog-long` served 95% of its limit on average, and 72% in its slowest 10 s. [Earlier work](what-a-waiting-device-costs.md) had not found the cause of the dips.

All runs here had twenty nodes on two cores, in place of three, and the generators on four. The rest of the machine was busy, and the judge's own measure of a core's speed went from 27 to 58 within one run.
Each variant ran once.

## The cause

I logged each front's handshakes and requests every second. In each dip, one or more fronts made 200 to 600 handshakes a second, and got almost no request from them.

A front cuts the kernel's queue to 16 while a crowd stands. It took a break of 200 ms at the gate for the crowd's end, and a busy process is often without a core for that long.
The queue then became long again, and a thousand or two poured in. The gate moved them at about 10 a second, so their devices gave up. But Linux keeps a reset connection in the queue, with its first message.
Until that queue had drained nobody else got in, so the waiting room ran empty, the gate opened, and the front greeted them all.

The same queue kept two issuers from hearing the other three for 28 s after the repair. Their connections had been idle through the 60 s of the outage, and had been closed.

## The changes

| change | limit | after the repair | slowest 10 s | handshakes at fronts |
| --- | --- | --- | --- | --- |
| none | 207 | about 180 a second; I stopped it | 57% | in waves |
| The queue stays short until 3 s of calm. A client that has left gets no handshake. Issuers keep in touch. | 140 | 135% of the limit, so it drained | 25%, in a run with 7 s of slow disk | no waves |
| the same, with the nodes' folders in memory | 213 | 102% | 70% | not counted |
| that, and a strained front lets newcomers in at an even rate | 199 | 93% | 73% | 1.05 for each page |
| that, with the rest of this entry, at 4c99f2c7 | 154 | over 140%, so it drained | 113% | not counted |

**Only the last run held, and it had measured a low limit.** Its slowest 10 s would be 82% of the highest limit above. What is left has no waves, and is about as large as the swings of the machine itself. It needs a run on quiet cores.

The even rate shows no gain in that table. Under ten times the limit, on a separate machine of 32 cores, it served 303, 251 and 266 ballots a second, against 219, 305 and 264 without it.
The fastest and slowest 10 s of a run differed by 2 to 12%, against 9 to 27%. That host was busy too. I kept it, since members think for far longer than a line lasts, and a gate that is only open or shut must then swing.
The limit there was 316, 416 and 403 in runs just before, so service was 97%, 60% and 66% of it. The goal of 90% is missed. A profile at 2,000 arrivals a second showed about one handshake for each voter served, and no other waste.
I suspect that the load's twelve busy cores slow the issuers' one, but did not show it.

The judge's floods, `nuisance` and `crowd-out`, held with all of this, on six cores.

## At 30,000 a second

Ballot fronts on separate machines lost connections while they were two thirds busy. A gate that is full for a moment in each 200 ms counted as a crowd, and a queue of 16 is 3 ms of such a front's arrivals.
The front then called itself unwell, which cuts back the claims. Now the queue holds what the node accepts in 300 ms, and the node is unwell only if the kernel says that this queue is full.

## Polls of the fourth version

Their devices begin at a replica, and the [brake](waiting-room.md) that held them there was gone. I ran the fourth release's load against each program, at 260 arrivals a second.
The fourth release's nodes saved 113 ballots a second. Those of 1a5831a6 saved 71, and let so many in that the load ran out of files.
Now a strained replica greets only nine tenths of its share of the ballots while issuers or intake nodes are unwell, through the same gate as a front. That saved 148 a second, and 125 in an earlier run.
The fourth release saved 165 in an earlier run at 500 arrivals a second. There its load runs out of files against the new nodes, which leave the crowd waiting in place of refusing it.

## Wrong guesses, and what is not kept

- I first suspected the cutback, which is noisy and was on for half of the time. The cores were full throughout, so it cannot have cost much.
- Calling the line every 400 ms, in place of 20, should make the board's batches larger. It served 227 and 280 a second in two runs, against 200 in one. That is within this machine's noise, and such bursts would overfill a fast ballot front.
- Under a crowd a ballot takes over 600 ms, so nearly each goes to two intake nodes. That is about a tenth of all the work. A longer wait would cost every member whose intake node has paused.
- Holding `ready` during an outage would not have helped, since the dips came a minute after it.

## The late close

After a crowd, the poll stayed open for about 50 s. By the code, that is intended. While most issuers have a standing line the replicas count an outage, and then wait for devices that may be resting: 8 s more than it lasted, up to 68 s.
Three short crowds on one machine were followed by 9, 13 and 17 s. I did not find out why the runs with separate fronts had shown no wait.

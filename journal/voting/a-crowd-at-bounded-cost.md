# A crowd at a bounded cost

**Problem.** After [the last work on it](handshakes-for-nobody.md), the judge's `backlog-long` still served only 69% of its limit in its slowest 10 s, and `backlog-drain` 60%.

**Method.** A throwaway build logged each node's processor time, handshakes and requests every second, and `perf` sampled the nodes' cores. A copy of the judge ended `backlog-long` early, at a fixed rate, with or without its outage.
Twenty nodes had three cores, and the generators five. The machine's load average was often over 200, and the measured limit ranged from 198 to 432. So the counts below can be trusted, and the rates are hints.

## Where the cores went

These are cores, with 420 arrivals a second, before any change.

| | issuers | intake nodes | replicas | mixers |
| --- | --- | --- | --- | --- |
| at the limit, with no crowd | 1.08 | 0.44 | 0.94 | 0.41 |
| late in the outage | 2.3 | 0.15 | 0.41 | 0.13 |
| 5 to 10 s after the repair | 1.7 | 0.37 | 0.87 | 0.31 |
| a minute later, with 23,000 waiting | 1.1 | 0.59 | 0.85 | 0.42 |

A crowd that stands in the kernel costs almost nothing. Three other things did.

1. **Ballots went twice.** On full cores a ballot takes 450 to 650 ms after its handshake, and the second try came at 600 ms. Each slow moment thus added handshakes, which made the next one slower.
2. **An outage let everyone in.** Nobody waits in the room while the fronts say `shut`, so they greeted until their cores were full. They then held 55,000 connections and answered 8,000 questions a second, and 4,000 a second after the repair.
3. **An empty line let everyone in.** When the generators lagged, the line ran empty, and the front wanted any number of newcomers. A connection also took no place at the gate until its client spoke.
   The fronts accepted 4,600 a second and made 1,400 handshakes, while 28 ballots were saved. That slowed the clients further, and came back every 20 s. I saw this in one run, from 30,000 waiting devices on.
   In the judge's failed runs the generators were mostly busier during the dips, which fits, but I did not see those from inside.

## The changes

| change | by itself |
| --- | --- |
| A ballot's second try comes after 1 s, as in the fourth release. | Requests for each saved ballot fell from about 1.45 to 1.08. That frees about a tenth of the cores' useful time. |
| In an outage, a strained front with 4,096 connections greets only a trickle. | At the repair the fronts had 22,000 connections in place of 53,000, and 3.3 GB in place of 6.6. From 5 to 10 s after it they got 1,100 questions a second in place of 4,300, and took 1.0 cores. |
| An emptied line is refilled at 1.5 times the rate of service, which doubles every 2 s. A standing crowd is also accepted only at about the wanted rate. | Not measured alone. No later run of the judge's copy accepted over 670 a second after a repair, but none had so large a crowd. Two tests show the bounds. |

A member whose intake node is silent now waits 0.4 s longer, so the goal of a p99 of 1 s beside a paused node needs a balancer. In an outage, more of a crowd waits for the page with no message.
A front that had a line when the outage began greets few for its first 10 to 15 s.

## Every run

| code | load | limit | result |
| --- | --- | --- | --- |
| before | outage, 198 a second | 198 | It drained, with 331 in the slowest 10 s. That limit was half of what the nodes could do. |
| before | outage, 420 | 383 | 355 in the slowest 10 s, and about 410 once those with the page were served |
| before, with at most 9,000 connections a front | outage, 420 | 432 | 360 in the slowest 10 s. So evictions were not the cause. |
| before, with settings changed every 12 s | 800 | 342 | At equal core speed, about 350 a second; 375 with the second try at 2 s; 410 with a beat of 400 ms too |
| the same, with other settings | 800 | 411 | It fell to 72 a second in the waves above, with the generators full. It says nothing about the settings. |
| after | outage, 420 | 253 | 409 in the slowest 10 s, and about 500 on average |
| after, with four cores for the nodes | 750 | 453 | Void: the copy took the short line for drained, and the generators were full. |
| after, with the beat changed every 12 s | 680 | 347 | At equal core speed, 397, 380 and 406 at 100 ms, and 404, 419 and 406 at 200 ms |
| after | `tenfold.json`, with one core for the issuers and two for the other nodes | not measured | 350 to 470 ballots a second in each 10 s of the crowd. The issuers' core was full, with one handshake for each page. |
| that, with the longest beat switched on and off | the same | not measured | 275 to 490 |

Both runs of `tenfold.json` were stopped before their history check. They do not show 90% in every 10 s: the slowest was three quarters of the fastest, while the cores' speed varied by a fifth.

## The judge

Each ran once, at b9c76f33. `false-fronts`, `last-issuers`, `last-outage` and `crowd-out` held too.

| scenario | cores for nodes and generators | limit | slowest 10 s | drained after | verdict |
| --- | --- | --- | --- | --- | --- |
| `backlog-drain` | 3 and 8 | 83 | 104% | 66 s | It held, but shows little. So low a limit suggests other work on the nodes' cores. |
| `backlog-long` | 2 and 6 | 144 | 114% | 119 s | It held. |
| `backlog-drain`, in the copy, which then differed only in how it split the cores | 3 and 5 | 354 | 97% | 103 s | It held. |

**That does not show a cure.** The runs that failed had limits of 460 and 622, and 30,000 devices waiting, against 16,400 at most here. The old code also kept above 80% in my three shortened outages. It needs a run on 11 quiet cores.

## Wrong guesses, and what is not kept

- I suspected the collector and TCP's keep-alives. The first took about a tenth of the issuers' time just after a repair, and 1 or 2% under a steady crowd. The second were already off.
- A beat of 400 ms saved about 5%, but sent a quarter of the ballots twice again.
- An issuer that keeps a crowd out could take the longest beat. In `tenfold.json` that showed no gain, perhaps because the other nodes' cores were nearly full too.
- Above 500 voters a second the beat stays at 100 ms, however long the queue. By the table, 200 ms would gain about 4% there. I could not reach that rate, and left it.
- A device could keep its 600 ms, and first ask the same intake node whether it is alive. That would not help a ballot which still waits for its handshake, so it was not built.

## A front said `shut` without knowing

A device gives up its round when a majority of the fronts say `shut`, and the page then keeps to those. An issuer that heard no replica said so too, so two liars could make that majority while the poll was running.
Now `shut` needs the word of a majority of the replicas, and any fault that may be the group's own is `busy`. That includes an issuer which is catching up after a pause.

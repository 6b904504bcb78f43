# Rehearsals

Figures are from one 32-core machine that other work kept busy (load average 30 to 230), so they show orders of
magnitude and no more.

## One machine or many

The generator and the history check must also run across machines, where nothing may run commands for another.

| option | why not, or why |
| --- | --- |
| A local runner, and separate tools for a cluster | Two code paths, and the rarely used one would rot. |
| Machines take their cues from the board alone | The opening is visible there, but "my voters are done" is not, and 6 million voters' history (2.6 GB) still has to reach one place. |
| **A plan of machines, and a sheet of named cues on the conductor** | Chosen. A local run is a plan with one host, so every test runs the cluster's code. Cues carry ages, not times, so clocks need not agree. |

## Making faults real

**Ports.** Asking for port 0, closing it and passing on the number races with every other process, and again at each
restart. Handing the child an open listener has no race, but a killed node's connections then queue instead of being
refused, which hides the failure under test. The supervisor instead keeps a bound socket that never listens. Linux gives
that port to nobody who asks for a free one, and refuses connections to it, yet the node can bind it by name.

**Isolation** is a proxy that stalls, not one that closes: a closed connection tells both sides at once, and a cut cable
does not. It wraps one node, both ways, so the same code works on that node's own machine.

**Rollback** needs the folder as it was at one instant. A copy of a live folder is torn, and a copy of a paused node
holds it up for the whole copy. So the node is paused only for what changed during a first, live copy. Where the time of
the fault is known there is one copy; after the close or at a stage it is not, and copies are made at intervals.

**Cheats.** The first plan was to count a cheat as fired when the wrapper was armed. But a pipelined mixer often
abandons its attempt, or is killed, before the lie reaches the board. A lie is now tied to one attempt, stays with it
through restarts, moves on if it is abandoned, and has fired only once the log holds it.

**Peak memory** is read from the live process. The figure that `wait4` gives a child starts at its parent's peak.

## Can the history check fail?

`TestEachPlantedBugIsCaught` plants 25 bugs in a history or its log. As a test of the whole path, eight were also
planted in the real code, one at a time, and a 300-voter rehearsal run on each:

| bug | reported as |
| --- | --- |
| the state machine forgets spent credentials | `one-ballot`, `saved-once`, `true-count` |
| issuers sign any claim for a slot that has one | `one-credential` |
| credentials' signatures are not checked | `eligibility`, `served` |
| every 50th entry is left out of the mix | `saved-once` |
| a restarted mixer changes its seed | `one-version` |
| a rolled-back replica serves its stored checkpoint before it has joined | `one-log` |
| a replica serves a result while the mix runs | `proven-result` |
| the client changes some votes | `true-count` |

Two first tries were not caught. Dropping the replica's "not joined" test did nothing, since it has no checkpoint in
memory until then. Serving the true count just before its entry left a gap shorter than the readers' 100 ms between
requests: readers sample, so they can miss what is wrong only briefly.

With the signature test gone, each forged ballot cost an honest voter theirs, because the state machine keeps ballots
at or below claims.

On a made-up history of 6 million voters the check took 50 s on four cores, and 2.2 GiB. Most of that memory is the whole
Merkle tree, which gives the root at any size, so the history is read once and in any order.

## What rehearsals found

100 random schedules, each run once, passed: 50 that may lose two fixed replicas' disks, and 50 that may lose any two, the
leader's included. A fifth ran on production groups, and a third with a 3 s deadline for mixers. So did workloads with
each share at 1, with 100 contests, with seven contests of 1,000 candidates, with all five replicas killed at once, and
with every mixer cheating twice or more.

**Overload on two cores was a collapse, not a delay.** 600 voters a second on production groups is several times what 22
processes can do there. The shared client kept 4,096 claims under way. They timed out and came again, each replica got
7% of a core, heartbeats were late, and the log stood at 599 ballots for over two minutes, until the run was stopped.

| option | outcome |
| --- | --- |
| Run the replicas at a higher priority | Not tried: it would hide the fault, not fix it. |
| Longer election timeouts | Not tried: every failover would pay for it. |
| **The client sizes its window by how fast it is answered** | About 130 voters a second throughout, and all 36,000 served through 15 faults in 320 s. |

The window helps only voters who share a client. Voters on their own devices are held back by the nodes' limits and
their own pauses, which no rehearsal has tried on starved replicas.

**A count of 1,000 candidates is large**, since each of its 1,000 stages has 1,000 totals. Passing the checker's whole
report between machines, and decoding it for each replica's reader, added about 20 s to a run. Only its digest travels now.

## One node for each fault

Each machine used to ask who leads and kill its own replica if that was the one. A machine that asked 170 ms late saw the
successor, and killed it too. Now the first answer goes to the conductor as a cue, which can be given only once, and nobody
acts before reading it back. The judge also fails a run in which one fault fired twice.

## Floods

A flood is a process of its own that writes HTTP/2 frames directly. An ordinary client would hold several goroutines for each
of 40,000 requests, and 13 floods need more open files than one process may have here. It comes from the downloaders' machine, so
that it costs the node's processor only what a real flood would.

## What the generator and the judge cost

On a machine shared with other work, a voter cost the generator about 750 µs at 3,000 a second. The profile is flat: unblinding 20%,
blinding 9%, encryption 9%, the two proofs 9%, and most of the rest HTTP/2 and the scheduler. Batching the encryption and the proofs
might save a tenth, at the price of a second API in the client. Joining writes might save 7%, but would flatter the servers. Neither was built:
more generators are cheaper. With 64 classes at 500 a second a voter cost 3 ms, since each class's batch pays for its own pairings.

A `--from` run of a million voters (test-small, one node of each kind) took 29 s, 7 s of them after the result. It now checks the voters while
the nodes catch up, and lifts the replicas' read limit. It then had its report under way after 12 s. Those are single runs, with other changes between them.

## Workloads at the ends of their ranges

Eighty workloads took each field to its limits: no voters, one member, 256 classes, 100 contests, several hundred boxes, every behaviour at 1, outages of
each role across the closing time, two nodes of each role destroyed, and random faults in the mix. They and `faults.json` found four faults that every test had passed.

| workload | what happened | cause |
| --- | --- | --- |
| `faults.json`, killing a mixer at `decrypt:50%` | The mixer crashed at every restart, so there was no result. | It asked the state machine about an empty slice, whose row size of 0 was a divisor. That rule is reached only once every digest is in the log, and no test had restarted a mixer at that moment. |
| two intake nodes destroyed, with forged ballots | The run never ended. | The client believed a refusal only from most intake nodes, and one was left. |
| 100 boxes | A replica could get no thread after 5,159, on a machine that allows 32,768 in all. | The limit of 16 syncs was for each call, and there were 1,300 calls. |
| a cheat, and then a restart of the same mixer | The wrapper panicked, or the history check reported two versions of one attempt. | A restarted mixer may repeat finished work, even while it decrypts. The wrapper assumed that it never would. |

For the refusal, believing one node would let one liar turn voters away, and excusing unanswered forgers would hide a client that hangs. So the client
checks the refused ballot itself. A valid ballot that the last intake node refuses as late still ends in a timeout that quotes the node.

Three kinds of workload still fail, and should. Restarting a third replica after two were destroyed needs `--accept-risk`, by design. A `lie` in a poll with
no voters has no entry to lie about. A class that may vote in no contest is refused, as in a real election.

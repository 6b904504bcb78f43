# A window and a waiting room replace the brake

**Problem.** Under a standing crowd, [service fell to a third of its limit](bugs/slow-service-under-a-standing-crowd.md). The brake guessed a rate of handshakes from the board's delay, a second or more before those devices did any work. The gate closed the other connections unread, and told their members nothing.

**Design.** The crowd waits in three places, and none of them is between a claim and its ballot.

1. A front holds `ready` while its window of claims is half full. The window is what it has lately answered in 2 s, plus 16, so it needs no figure for the machine.
2. While its processors or its room are full, it holds handshakes, in order of arrival.
3. While that line is full, it accepts nothing, and the kernel ignores the rest.

**The window.** These were weighed on paper, and only the last was built.

| rule | why not |
| --- | --- |
| a turn holds a place until its claim comes, or for a short time | Devices that never claim would fill the window. |
| aim at a multiple of the least delay seen | Fronts share one board, so each takes the others' queue for its base, and all creep upwards. |
| aim at a claim time of 0.5 s | A board whose claims take longer when idle would be held at the floor, as [the brake once was](bugs/a-brake-held-at-its-floor.md). |
| call at a rate that fills the free part in 1 s, and faster while nobody comes | It keeps claims at about 1 s under a crowd, so devices must be told not to try a second issuer so soon. |

`TestServiceHoldsUnderTenTimesTheLimit` gives it nodes of 30 to 300 claims a second, a base delay of 700 ms, far-off phones, and six idlers for each claimant. It serves at least 90% of the limit in every 10 s. That model has no processors.

**The kernel.** A refusal costs about 30 µs, which seemed harmless. But a refused device tries its other links at once, and then goes round again. By the schedule of rounds, a minute at ten times the limit brings about 200 refusals for each voter served, which is several times that voter's own cost.
An ignored one waits. The kernel's queue is cut to 16 while a crowd stands, or every handshake would be for a device that had long gone. The price is that a node can no longer pick other nodes out of the crowd before it accepts them. So issuers, which cannot work without one another, try 50 times a second.
A strained node also used to drop connections after 10 idle seconds. That would now send each member who stops to think to the back of the crowd, so only the bound on memory drops them.

**Runs.** Each ran once, on four cores of a machine whose load average was over 150, with members who thought for 3 to 5 s. Five issuers shared one core and five replicas another, and the load had the other two. They are hints only.

| intake nodes | cutback | before the crowd | crowd | claims a second | ballots a second |
| --- | --- | --- | --- | --- | --- |
| on the replicas' core | no | 115 | 4,000 | 92 to 592, mean 206 | 96 to 164, mean 133 |
| on the load's cores, where it starved them | no | 240 | 2,000 | 176 to 368, mean 263 | 29 to 151, mean 104 |
| on the issuers' core | yes | 200 | 1,800 | 106 to 216, mean 162 | 137 to 211, mean 162 |

**What failed.** I had assumed that the claim side is always the narrower. In the first two runs the intake nodes were, and the window saw nothing wrong. So thousands stood between claim and cast, where each has a secret to lose.
The replicas now compare each second's claims and ballots while no intake node is well, and the fronts cut their calls back to nine tenths of the ballots. The runs differ in their cores too, so they do not show that gain by itself.

The cutback at first made a front compress its `start` again each time that it changed, which took about 6% of the issuers' time. The third run still had that fault.

**What is left.** In the third run, service fell from about 200 to 140 a second over the minute. An issuer's memory stayed under 270 MB. A profile showed no one waste: handshakes took 16%, and switching between the eight processes on that core about as much.
So 90% is shown only in the model, and the known issue stays until a run with cores for each role shows it. A flood can [still hold the poll open](../closing/flood-holds-the-poll-open.md) by filling the gates of most groups.
Polls of earlier versions have the gate, and neither the brake nor the room.

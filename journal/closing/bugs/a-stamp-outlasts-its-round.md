# A stamp that was given must reach its member

Two losses had one subject: the time between a member's arrival and their device's holding a stamp.

## Stamped members were refused as too late

The judge's `three-lost` [lost 2 of 5,325 stamped members](../../testing/trials/judging-the-seventh-release.md#four-more-runs-and-an-open-bug), at a stop that came just after an outage.
Three causes were suspected: a claim that left its stamp out, an issuer that was catching up, and a last call that passed them by. It was none of them. Reading showed that a device which holds a stamp believes no `too-late` before the close.

Two more runs held, on four cores and on two. A throwaway copy of the scenario then stopped the poll a second after the first vote, while the backlog stood. It lost 38 of 2,319 stamped members. Each of the four whose requests I read in full had this shape:

| seconds from the stop | request |
| --- | --- |
| −9.6 to −5.7 | Four issuers answer `busy`, since they cannot hear the board yet. |
| −6.3 | The device asks the fifth. |
| −3.3 | Its stamp comes, 3.02 s later. The device had given the round up after 3 s. |
| later | The device reads the stop, and claims without a stamp. Every issuer rightly refuses. |

The Go client asked for stamps as it sends claims, where an abandoned request costs nothing, since the next round gets the same answer. A stamp is different: after the stop or the cutoff nobody gives it again.
The page had a narrower form of the fault. It waits for each front's first try, but dropped a second try once the last first one had failed.

| option | why not, or why |
| --- | --- |
| A round waits for every front | One silent front would keep the device from the other four for 12 s, which is the whole allowance. |
| The issuer remembers a tag of each arrival, and stamps that arrival again after the stop | It would also cover an answer that the network loses. But it takes 32 times the memory, a restart forgets it, and devices would have to go on asking after a stop. A member whose answer is lost is in the same place as one whose request is lost. |
| Requests outlast their rounds | Chosen. A stamp ends the wait whenever it comes, no front gets a second request while the first is open, and a device that has read the stop first waits for its open requests. A latecomer beside a silent front learns up to 12 s later that they are late. |

The same throwaway scenario then lost none of 2,569 stamped members, in one run. `TestAStampThatIsSlowToComeIsNotGivenUp` and `web/client/doors.test.ts` fail without the change.

## Nothing timed the loading before the stamp

A device asked for its stamp once it had loaded the election, and test votes did not load it. So a slow load could [cost a vote](../closing-rule.md#trials-of-a-rush-across-the-closing-time) with no extension.

The first idea was to stamp a member's first request. In a browser that request is for the page, and carries nothing of the link's code. The second, `start`, names the slot but cannot prove the codes: the proof needs the manifest, and often a second registrar's code.
A ticket for a bare slot number would let anyone collect one for every slot, and hand them to latecomers.

So the stamp now waits for as little as it can, and the tests time all of that.

- A test vote loads `start` from each door, on the same connection and within the same 5 s as the page and the door's word. A slow start is a break, which extends the poll.
- `hustings vote` asks for the stamp before it loads any key, through `voter.Arrive`, and the judge's devices keep the same order. The page already did.

A device that is itself too slow, as in the trial that lost 38, can still miss the 12 s. No server can tell it from a latecomer.

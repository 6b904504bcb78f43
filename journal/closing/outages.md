# What counts as an outage

## The problem

With all three intake nodes killed 10 s before the closing time, the poll closed on time and 2,000 voters were refused. Only the replicas' own outages counted.

## Who tells the replicas

| option | outcome |
| --- | --- |
| Issuers and intake nodes send heartbeats to the peer listener | They are authenticated, but say nothing of the public listener or its certificate, and nodes of the first release send none. |
| Replicas ask `/healthz` at the public URL | This is the path that voters take, and old nodes answer it. Built. The price is that replicas need a route there. |

The quorum is what a voter needs: a threshold of issuers, and one intake node. Asking for a majority of intake nodes would keep one liar from hiding
the outage of the other two, but two that are destroyed would then hold the poll open for good, though everyone can vote.

Overload has no signal outside the node, so health now fails while a request has waited 2 s, and for 2 s after any `busy`. The second period covers the voter's own pause.

## The edges

- **A break too short to count** can still send a voter's retry past the closing time. So the last call is due 2 s after it, and a break counts from 1 s, where it was 2.
- **A backlog.** After a minute's outage at 3,000 a second, 180,000 voters are waiting, and a grace of 10 s does not serve them. A client that paces itself keeps every node
  healthy meanwhile. Waiting until no claim comes would let a trickle of late voters hold the poll for ever. So that wait is bounded by the length of the outage.
- **The officer's end** could be posted days ahead, which would switch the protection off. The state machine has no clock, so the replica that is offered one refuses it
  before the deadline. An officer and one lying replica can still do it, on the record.
- **An extension after the last call** takes the phase back to voting. Extending only the grace would keep phases rising, but would not help the members who could not claim.

Ten local rehearsals each put a part out across the closing time, with a grace of 10 s: intake nodes killed, paused and cut off; issuers killed, cut off and all wiped;
three replicas; two replicas and three witnesses; a break of 0.8 s; and two issuers and two intake nodes destroyed with a third issuer killed. Every voter got a receipt.

Twelve more ran on separate machines at 3,000 voters a second, so that 30,000 voters were waiting when the nodes came back. All of them got a receipt within 5 s of the restart.

## Clocks, and one signal

Two faults came from trusting one replica's past. A stopped replica's last endorsement still counted, so three clocks that were wrong at different times made a majority.
And a replica took the time since its last run for an outage, so three that were away in turn, or whose clocks were put right, held the poll open while late voters kept coming.

| option for the backlog | outcome |
| --- | --- |
| Ignore a saved time that lies in the future | It mends a clock that was ahead, but not one that was behind, nor replicas that were simply stopped in turn. |
| Forget the saved time | After a power cut of every replica, the voters who queued would get only one grace period. |
| **Cap it at what a majority of the others report** | Built. That majority could close the poll anyway, so no voter loses time, and errors no longer add up. |

The first test of this passed on the old code. Its voters began after the closing time, so the last call came before any backlog could show. They now begin before it.

A replica that hoards others' endorsements can still use them later, since they name no time. That takes a liar and two clocks that were ahead, which is beyond the promise.

An idle board could not tell that it had too few witnesses, so replicas now probe the mixers, and one another's public URLs. `/can-vote` is the result of all the probes.
It is kept apart from `/healthz`, since a load balancer must not drop a good node because others are down.

The time of the close is each replica's word, and the declaration takes the median. Putting it in the log would need either agreement on a time, which clocks that differ could block,
or a time in each endorsement, which changes the record and both checkers. The price is that a declaration made from an exported record lacks it.

## Hosts that fail near the closing time

A new device starts at its own link, and reaches its second spare after 9 s. With two of five replicas killed from 6 s to 1 s before the closing time, there was no outage, and 27 of 1,080 new devices were refused although they came in time.
Counting any failed host as an outage would let one destroyed replica hold the poll open for good. So the last call waits until 15 s after the failure, but no longer than 15 s after the closing time.
All 1,080 then got a receipt, whether the two were killed, paused or destroyed. With no fault the poll closed on time.

The 15 s also run from the end of an outage, since a device that has tried all its links tries only every 12 s, and a grace period may be 10 s. No rehearsal showed that loss.
If only some of its hosts return, such a device can still be too slow. The officer's stop is not put off, since it promises no time to members who are still loading the page.

## Claims that are slow near the closing time

On an overloaded machine, four devices that had the page before the closing time were refused as late. Those runs' records are gone, so their own cause is not known, but two gaps give just that outcome.

A claim had 2 s to reach the log unless there was an outage, which takes three of five issuers. A page asks a second issuer after 1 s and a third after 3 s. With two issuers cut off from the replicas 1 s before the closing time,
9 of 1,000 new devices were refused, and each had loaded in time. An issuer that is unwell now counts as a failed host does, and the same run refused none.

An issuer also says that it is unwell only once it has held a claim for 2 s, and a replica asks every 0.4 s. So the last call could come just before the news. It now waits for answers from after that moment, as the officer's stop already did.

Waiting until claims stop coming would have covered every cause, a slow device included. But in a rush they never stop, so every poll would have stayed open for the whole 15 s and taken latecomers.

# Stamps at the door

Until the seventh release a member was in time only once their claim was logged. A crowd, an outage or slow marking all came between their arrival and that claim, so nodes tried to remember who was waiting, and the replicas held the poll open for them. Two restarts lost that memory and up to 1,394 of 2,400 votes. The same waits let newcomers in.
Now the member carries the evidence: a stamp that an issuer signs as they open their ballot. [The test votes](test-votes-close-the-poll.md) are the other half of the rule. This entry has the choices on the side of issuers and devices.

## Who signs

The first design gave each separate front a key that its issuer had granted, so that a stamp would need no other process. We dropped that before building it.

| | each front signs | the issuer signs for its fronts |
| --- | --- | --- |
| a stamp's size | 231 bytes, and two signatures to check | 135 bytes, and one |
| a front that was stolen and removed | can date stamps back until the close | can do nothing |
| knowing that every stamped slot has claimed | needs the word of every front that ever ran | is one process's knowledge |
| a front whose issuer is down | stamps | sends the member to another group |
| the issuer's work | none | one signature, in batches on the link |

A front without its issuer could take no claim either, so the fourth row costs little. If most issuers are down, the test votes see it, and the poll is extended.

## Whose clock

An issuer's own clock was the obvious choice. But the judge's `clocks` puts every issuer a day ahead, and voting is promised to go on: each would have called every member late. The time of the logged reports stands still in an issuer that is cut off, which would then stamp latecomers for ever.
So each replica adds its clock to the answers that issuers already wait for. An issuer takes the time that a majority have reached, and carries it forward on its monotonic clock.

No clock tells of the officer's stop. In a poll that closes by hand, an issuer therefore stamps only while it reads the log. In any other it needs neither the board nor its disk, once it has seen the opening.

## After the cutoff

An issuer could go on giving stamps that are dated too late, since a postponement would make them good. It would then have to track two sets of slots, and a device could not tell a useless stamp from a useful one. It refuses, and the device asks again in its usual rounds, which are at most 60 s apart. A postponement is at least 70 s.
Between the cutoff and the last call the log itself takes any claim, and in an outage of the board that can be long. So the issuer holds back those without a stamp.

The replicas' question names their closing time. Without that, an issuer that had missed a postponement would say that it was open, and turn away members who were in time.

## When a claim carries it

Always would be simplest, but costs every claim 141 bytes, a signature and a proof at each replica and checker, and names each member's group on the log. A device adds it from the closing time on by its own clock, and on any issuer's `too-late`, so a wrong clock costs one more request.
We considered `busy` for that refusal. Every second round of an ordinary rush would then have carried a stamp, just when the board has least to spare.

## The stamped slots

One bit for each slot that the manifest allows is 7.5 MB for 60 million members, whatever is sent. The issuer does not verify an arrival, since the roll's keys are on disk. Junk can therefore spoil the quick close, as one member who looks and leaves does too.
The first version set a flag for any slot beyond the roll that the issuer had read. The first test of the quick close then hung: the issuer heard of the opening before it had read the roll, and its first member raised the flag for good.

## What went

Fronts and intake nodes no longer remember whom they turned away. The page no longer urges a reservation in the last five minutes, which had skipped the typing back of the recovery code, and so risked a vote to gain what a stamp now gives.
A rehearsal's officer ends the poll after stopping it. A grace period of 0 would have been as quick, but would have left the stamps out of every measurement.

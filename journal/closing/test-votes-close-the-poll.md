# Test votes close the poll

## The problem

The replicas used to decide the close from what nodes said of themselves: whether they were well, and how long their members had waited. That took two pages of timers, and gave wrong answers in both directions.
A ballot cannot say how long it has waited, so only an intake node's memory knew. When two of three crowded intake nodes restarted, the poll closed on 751 to 1,394 of 2,400 members who held credentials, in five runs.
Under overload the same rule let latecomers in, and it waited 333 s for 50 ballots that had all been cast.

## The options

| option | why not, or why |
| --- | --- |
| Have a node that has just started count as holding old members | It mends one case with one more timer. The rule had grown that way for three releases. |
| Let the doors report their queues, and hold the last call for those | In a model with crowded intake nodes, 144 of 200 runs still closed on the crowd, since that queue is not at a door. |
| Extend the poll for any outage | In the model, a crowd at the intake nodes then let newcomers in beyond `max_delay`. Doors still stamp in such an outage, so only the close need wait. |
| Try a member's path, log the outcome, and close after 70 quiet seconds | Chosen. A crowd that is being served shows in the log itself, which no restart forgets. A crowd that is not being served fails the tests. |

## Choices in the test

**The issuers sign the ticket with their cards' keys.** The design had them use their credential shares under another tag. That would test a few more lines of arithmetic, and would give the one key that must sign only first claims a second caller.
An issuer signs the ticket only after the same waits as before a claim, for its shares, the log and its disk.

**A replica signs the ticket.** Otherwise any visitor could make three issuers ask the board for a checkpoint.

**Tests overlap.** One can take 5 s, and a gap of over 5 s is a break. So they begin every 2 s whatever the earlier ones do, and their outcomes are taken in that order. A test ends as soon as its outcome is known, or one silent door would add 5 s to every close.
One begins exactly at the cutoff, which is what lets an empty poll close within 15 s.

**A report has the time that most clocks have reached.** A logged time cannot be taken back. Three replicas whose clocks were an hour ahead, on three different days, would otherwise have hidden every break in that hour. So the endorsements carry each replica's clock.

**If one group runs every door, the claim is tried at the other issuers too.** With no fact at all, no time passes in the log, and that one group could have held the poll open until the officer's end. It now gains `max_delay`, as before.

**A board that does not work reports nothing, and withholds only Works.** Doors stamp without the board. If its stalls were remembered against Open for ten seconds, one slow change of leader would extend a poll by five minutes.

## Version 6

Its log has no kind for reports, so each replica runs the same function on its own tests. Sharing those by gossip was rejected: it needed the nonces and accounts that were being deleted. The price is that a start is a break,
so a majority of replicas that restart near the closing time extend the poll by one wait.

## What it costs

A poll in which one member looked and left takes its whole grace period, and up to about 80 s more. Three of five doors that are gone for good, while their issuers still sign, fail one test in ten, so the officer must end that poll.
[A flood](flood-holds-the-poll-open.md) still puts off the count, but no longer lets anyone in beyond `max_delay`.

## The crowd, tried by another

A model that wrote none of this ran the crowd again, on real processes and three cores, with a grace period of 10 s. The 2,400 members claim, and then cast together at three intake nodes that are starved of processor time. Each row is one run.

| poll | fault when the close was due | members waiting then | credentials | receipts |
| --- | --- | --- | --- | --- |
| version 7 | none | 1,739 | 2,400 | 2,400 |
| version 7 | Two intake nodes were stopped and started, one at a time. | 1,850 | 2,400 | 2,400 |
| version 6, opened by the sixth release and finished by this one | Two intake nodes were killed and started. | 2,082 | 2,360 | 2,360 |

Nobody lost a vote, and each poll ended with a verified result.

Two later runs had the default grace period of 300 s. In one, two intake nodes were killed and started while 1,063 members waited. In the other they were restarted in turn, while 1,126 did. In each, all 2,400 got receipts, and the result was verified.
The script was written for version 6, and needed two changes. It first timed the casts by the old rule, three minutes after the grace period, so the poll had rightly closed. And in a run with 10 s, in which all 2,400 got receipts, it read each claim's slot one byte early and reported repeats.

In the poll of version 6, the crowd casts just after the last call, since an earlier one extends that poll. Its members also began to come 45 s late, by a fault of the set-up. So 921 were counted who came up to 31 s after the closing time, before that version's last call, and the last 40 came too late to claim.

Two faults of sign-in were tried again too, each with its control, and neither showed. One member's second sign-in failed, and 15 s later `/can-vote` said `ok`. A member got their code from a portal that signs its tokens with the client's secret.

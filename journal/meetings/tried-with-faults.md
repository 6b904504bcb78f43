# Meetings tried with faults, by hand

We held meetings from the guides on five groups' servers, on three and on a club's, with 40 members, and compared each round's count with the receipts that devices held.

| what we did | at which moments | outcome |
| --- | --- | --- |
| killed one mixer, every mixer, every replica, or every group | while putting, voting, closing, mixing and filing | no void, and every count was right |
| wiped a role, restored a group, or put back an old copy of its folder | the same, in part | the same |
| killed, lost or put back a club's folder | the same, in part, and just after the adjournment | the same |
| restored all five groups in turn, took a journal's store away, or damaged three replicas' copies of a filed round | in an open vote, or before the adjournment | the same |
| restarted, wiped or restored a second group while one was lost and left out | in an open vote | the same |
| two chairs with two wordings, or one voiding while the other closed | | one wording, and either a result or a void |
| paused a mixer for about the ten seconds of a void | | a result at 9.6 s, and a void at 10.1 s |
| replaced codes, and used both | within and between rounds | one ballot for each member |
| removed, swapped, added and altered rounds | | both checkers refused each record |
| killed every group | just after the adjournment | [the replicas crashed](bugs/replicas-crash-after-adjournment.md) |

The other faults were in what people were told, or could do.

- [The terminal](bugs/nothing-was-sent.md) and [the page](bugs/new-code-another-device.md) each told a member something false.
- A terminal could leave a group out and never take it back, so the loss of a second group ended the meeting.
- A meeting with a small weighted class was approved, and then no motion for everyone could be put. A meeting has no box, so the check of box sizes had passed. The approval now checks a sample round, whose boxes are the largest that any can have.
- A desk that came back after a countdown had run out closed the vote at once, before it had asked whether members could vote. So did `hustings meeting minutes`. Such a countdown is now called off.
- The preview said that it takes every mixer to open the ballots, even where the chair may leave one out.

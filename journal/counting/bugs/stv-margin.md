# The declaration called unused credentials "too few" when they could have changed an STV result

The review of the third release found it. With three seats, 12 ballots for B A D, 2 for C B and 1 for B D C, the declaration gave a margin of 2 and called one unused credential too few. That ballot, cast for C, elects C in place of D.
The same happened in 729 of 9,113 random contests, and in two of six real wards. The margin looked only at exclusions and the last stage. It ignored that an added ballot raises the quota,
which shrinks every surplus and can change the stage at which a candidate stops taking transfers. The specification called it an estimate, and the signed page stated it as fact.

A margin is now stated only where it is proved.

- **One stage.** A winner with *f* of *V* votes has the quota while *f*·(seats + 1) > *V*. A changed vote takes at most seats + 1 from that lead, and an added one 1. While all winners keep the quota, they fill the seats.
- **One seat.** No surplus moves, and a candidate who reaches the quota would win anyway. With the same candidates in the count, a changed vote moves the difference between one total and a sum of others by at most 2, and an added one by 1.
  So a group that together trails the next candidate by more than that is still excluded first, and by induction the count reaches the same winner.
- **Anything else** has no known margin. The declaration, `verify`, the board page and the second checker say so, and never call unused credentials too few. The CSV has no figure for it.

The cost is that most real STV contests now get no margin. A bound could follow each surplus through the count, but errors can grow at every transfer and rounding loses up to 0.00001 for each paper,
so it would need a proof and a second implementation of its own. That is a feature, and a wrong one would be this bug again.

**The words then cast doubt on almost every result.** A trial election of 2,966 ballots had one abandoned vote, and its declaration said that this "MAY have been enough to change the outcome". That was only the absence of a proof.
A contest with no known margin now says so, and nothing more. The number of unused credentials stands once, in the reconciliation. The two proofs above carry over to Meek and ERS97, since with one seat all three rules
are the alternative vote, and in one stage all three elect whoever has more than a Droop quota. A bound from first preferences alone was considered for the other contests, and not built: it would have to assume that every transfer goes against the last winner.

`TestAnUnusedCredentialThatCouldChangeTheWinnersIsNotTooFew` shows the three reported cases. `TestNoFewerBallotsThanTheMarginChangeAnyRulesWinners` and `web/checker/margin.test.ts` search for
a smaller change in random small contests of all three rules. Both found the fault at once in the old code, and neither found one in approval or motions.

**On the third release.** `TestAnUnusedCredentialThatCouldChangeTheWinnersIsNotTooFew` fails at b7a05b1 on each of its three contests, and so do both tests of `web/checker/margin.test.ts`.

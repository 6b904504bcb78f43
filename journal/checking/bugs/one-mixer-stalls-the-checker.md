# One mixer could stall every checker

The review of the third release found both of these.

**One wrong shuffle, logged a thousand times.** An attempt's number is not in its proof, so a mixer could log one wrong shuffle again and again at no cost. With four ballots, `verify` had
judged 383 of 999 entries after a minute. Building the chain went through all the shuffles for each entry, and ran again after each verdict. It now looks again only for a shuffle that
fits the next place. That alone would still have checked the same lists a thousand times, so completions that differ only in their number now share one verdict.
The test is `TestOneWrongShuffleLoggedAThousandTimesDoesNotStallTheChecker`. A later reading of that fix found that the second checker still checked all 999 proofs, each against its whole lists.
It now shares the verdict too, which `web/checker/repeats.test.ts` shows on the same record.

**A slice that is shown and never served.** Work on a preview came before the checks of shuffles outside the chain. A preview's chunks may never come, so `verify --follow` never got to those
checks, and never ended, though the result was published. The prototype ignored previews once the box was open. Previews now simply come last, which also covers a preview of any other kind at any other time.
The test is `TestASliceThatNeverComesDoesNotKeepAFollowerFromItsVerdict`.

**Cost.** After a cheat, a checker judges the spare shuffles before it works ahead on a preview.

# The checker spoke of every shuffle when two had not passed

The review of the third release found it. On a record of version 3 whose list between two partners was missing or false, `verify` ended with "Verified: every claim, ballot and shuffle". It did so even under `--every-link`, just after rejecting both
partners. The declaration and the board page's own check said the same. The last words depended only on the verdict, and the lists were read only on request.

The commands, the second checker and the page now always check every link, and name each mixer whose shuffle has passed only as half of a pair, with whether its list is missing or false.
`--every-link` is accepted and changes nothing. A program that calls `audit.Verify` without `EveryLink` is told that the lists were not checked.

The tests are `TestTheVerdictSpeaksOfEveryShuffleOnlyIfEachHasPassed` and `TestEveryCommandSaysThatAMiddleListIsMissing`.

**Cost.** Checking a record of version 3 now reads its middle lists: three more with seven mixers. Version 4 has none.

# A BLT file did not repeat its contest

**Who found it.** A tester of the counting rules, a model.

**How it showed.** With `reopen`, `count` elected other people than the election in 53 of 232 random contests.

**The cause.** The file held the option as one ordinary candidate.

**The fix.** A comment after the title gives `reopen`, `declare_ties`, the limits and any rule of version 5. A contest without those has the same file as before.

**Test.** `TestABLTFileRepeatsEveryRankedContest`. It was seen to fail without the fix. `TestARecordOfVersion5KeepsItsCounts` does the same on a record that release 5.0.0 made.

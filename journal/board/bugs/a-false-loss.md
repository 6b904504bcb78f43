# A replica that was catching up said that ballots were lost

**Who found it.** A tester of the core, a model.

**How it showed.** A replica with an empty disk fetched the roll over a narrow link, while the board could commit nothing. It said that the election must be held again, and then became healthy.

**Cause.** It reports a loss after 5 s without coming further, and counted only ranges of the log as that.

**Fix.** Each byte of a blob that comes, and each chunk of a roll that is checked, now counts too. A replica whose own disk hangs reports no loss.

**Test.** `TestFetchingARollCountsAsComingFurther`.

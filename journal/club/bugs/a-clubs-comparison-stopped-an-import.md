# A club's own comparison stopped an import

Found when a new test failed in two runs of ten.

**How it showed.** `roll import` in a running club said that another command was importing, in one run after it had added the member.

**Cause.** The club compares its list with the roll within a second of each save, and that dry run took the turn for imports.

**Fix.** A dry run changes nothing, and takes no turn.

**Test.** `TestAClubComparesItsListBesideAnImport`.

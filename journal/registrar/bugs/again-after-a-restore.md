# A mailing to everyone again never went on after a restore

**Found by.** A tester of the registrar's office, a model.

**How it showed.** In a rebuilt folder, each `roll send --again --limit 2` mailed the same two members.

**Cause.** A member who had never been tried was taken to have joined since the mailing began. A rebuilt book has tried nobody.

**Fix.** The mailing notes how many slots the roll had when it began.

**Test.** `TestAMailingToEveryoneAgainGoesOnToMembersWhoWereNeverTried`.

# A corrected listing of the roll could add a member again

The fifth release replaced this fix, and closed what it left open: see [the roll is the latest list](../the-roll-is-the-latest-list.md).

**How it showed.** A tester of [the fix to the listing's state](state-as-an-address.md) found it, with phone numbers as ids and no names. The corrected row added `'+447700900002` as a new member, and both codes cast a ballot. With names the import was refused.

**Cause.** `roll list` puts an apostrophe before a cell that a spreadsheet would run as a formula, and the import read that as part of the cell.

**Fix.** In a file with the listing's headings, the import takes it off. A file from which one of those columns was removed is read like any other list, and its import names the row as new.

**The first fix gave another member two votes,** as a tester of it found. An id that was on the roll with such an apostrophe, as some exports write it, lost its own. Such a cell now gets a second one in the listing.

**What is still open.** A later tester found two gaps. Without its `reason` column, a listing's `state` is read as a line of the address, so `--update` adds "printed" to each. Those five headings are also an ordinary list's, so I left that.
And a listing that the third release wrote lacks the second apostrophe, so a member with such an id, no name and a corrected address is added again. The import prints each change in both cases, and the guide and the upgrade steps now warn of them.
`TestAListingWithoutItsLastColumnKeepsItsStatesOutOfTheAddresses` is expected to fail.

**Test.** `TestAListingOfTheRollIsReadAsItWasWritten` failed without the fix, and with the first one. **Cost.** The file for a mail merge has that second apostrophe too.

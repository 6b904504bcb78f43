# A corrected listing of the roll could add a member again

**How it showed.** A tester of [the fix to the listing's state](state-as-an-address.md) found it, with phone numbers as ids and no names. The corrected row added `'+447700900002` as a new member, and both codes cast a ballot. With names the import was refused.

**Cause.** `roll list` puts an apostrophe before a cell that a spreadsheet would run as a formula, and the import read that as part of the cell.

**Fix.** In a file with the listing's headings, the import takes it off. A file from which one of those columns was removed is read like any other list, and its import names the row as new.

**The first fix gave another member two votes,** as a tester of it found. An id that was on the roll with such an apostrophe, as some exports write it, lost its own. Such a cell now gets a second one in the listing.

**Test.** `TestAListingOfTheRollIsReadAsItWasWritten` failed without the fix, and with the first one. **Cost.** The file for a mail merge has that second apostrophe too.

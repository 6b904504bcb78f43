# A corrected listing of the roll could add a member again

**How it showed.** A tester of [the fix to the listing's state](state-as-an-address.md) found it, with phone numbers as ids and no names. The corrected row added `'+447700900002` as a new member, and both codes cast a ballot. With names the import was refused.

**Cause.** `roll list` puts an apostrophe before a cell that a spreadsheet would run as a formula, and the import read that as part of the cell.

**Fix.** In a file with the listing's headings, the import takes it off. A file from which one of those columns was removed is read like any other list, and its import names the row as new.

**Test.** `TestAListingOfTheRollIsReadAsItWasWritten` failed without the fix. **Cost.** An id that really begins with an apostrophe and a plus sign cannot be corrected through a listing.

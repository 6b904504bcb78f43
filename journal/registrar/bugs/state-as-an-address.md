# A corrected listing of the roll put "failed" into members' postal addresses

**How it showed.** A tester of the operator's tools mended the addresses in the output of `roll list --undelivered`, and imported that file. A letter then went to "2 Oak St, failed", and that counted as a correction.

**Cause.** "State" is also a usual heading for part of an address.

**Fix.** A file whose headings begin with the listing's has that column ignored. If one of those has been removed, the import still reads it, and says so.

**Test.** `TestAListingOfTheRollIsReadAsItWasWritten` failed without the fix. **Cost.** None is known.

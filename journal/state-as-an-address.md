# A corrected listing of the roll put "failed" into members' postal addresses

**How it showed.** A tester of the operator's tools mended the addresses in the output of `roll list --undelivered`, and imported that file. A letter then went to "2 Oak St, failed", and that counted as a correction.

**Cause.** "State" is also a usual heading for part of an address.

**Fix.** A file with exactly the listing's headings has that column ignored. If a column has been removed or added, the import still reads it, and says so.

**Test.** `TestTheStateInARollsListingIsNoAddress` failed without the fix. **Cost.** None is known.

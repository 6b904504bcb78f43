# A replacement that had failed let an old copy mail a later one to the old address

**How it showed.** A tester of the operator's tools found it. A reissue failed in an outage, and `roll/` was then copied. Later the address was corrected and the code replaced. After a restore of the copy, `roll send` mailed the live code to the old address.

**Cause.** A reissue is recorded before it is posted, and the guard on old copies took that record for proof that the board's reissue was this folder's own.

**Fix.** A second event records the receipt, and only that counts. The events of earlier releases were written after the receipt, and still count.

**Test.** `TestAReplacementThatFailedBeforeTheCopyDoesNotExcuseALaterOne` failed before.

**Cost.** One more write for each reissue. If the board makes a reissue without answering, the folder looks just like such a copy, so that member must be named or served at the desk.

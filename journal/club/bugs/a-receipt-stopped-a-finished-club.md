# A lost receipt stopped a club whose keys were deleted

Found by a tester of the club's fixes, a model. It was new with the handing in of receipts.

**How it showed.** The operator had deleted the keys after the result, as advised. A member came back to a lost ballot, and the club exited for good.

**Cause.** It tried to note the loss in its key folder.

**Fix.** Such a club warns its operator, and goes on serving the result.

**Test.** `TestAReceiptDoesNotStopAClubWhoseKeysAreDeleted`.

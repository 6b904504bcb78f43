# A report with an unknown action passed for a success

A tester of the connectors, a model, found this.

**How it showed.** `Action: expired` left the member as mailed, with no letter and no message. Linked files in a mailbox were passed over too.

**Cause.** Anything but `failed` and `delayed` was a success.

**The fix.** Only the three standard words are, and any other is listed for a person. Links to files are read.

**Test.** `TestAnUnknownActionIsNoSuccess` and `TestALinkedBounceIsRead`.

# On Windows a replica could not set its log aside

A replica on a dropped branch stopped with "Sharing violation", and would have done so at each start. The review of the third release found it under Wine. Go opens a file on Windows so that it cannot be renamed while it is open,
and the replica moved its log before it closed it.

The replica now writes the next log under another name, closes the old one, and only then moves the two. `TestALogIsClosedBeforeItIsSetAside` shows it on Linux, with a rename that refuses open files. No Windows was used for the fix.
It costs nothing.

**On the third release.** The test fails at b7a05b1 with "log is open". That code was given a way to replace its rename, and the test left out the rewind, which it does not have.

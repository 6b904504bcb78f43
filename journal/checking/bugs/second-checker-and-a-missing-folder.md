# The second checker blamed the publisher for a mistyped path

**How it showed.** A reader of the documents ran `make second-check RECORD=/no/such/folder`, and got "FAILED check A1, at fault publisher". `hustings verify` says that it could not finish, and blames nobody.

**The cause.** The command never looked at the folder itself, so it took the path for a record that lacked its manifest.

**The fix.** It lists the folder first. If it cannot, it prints the system's error and exits 1, as for a wrong option. An empty folder still fails A1, in both checkers.

**Test.** "a path that is no folder is blamed on nobody" in `web/checker/agreement.test.ts`. It was seen to fail without the fix.

**Cost.** With `--json`, such a path gives no report.

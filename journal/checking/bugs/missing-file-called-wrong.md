# A folder that lacked a file was called wrong

**Who found it.** A tester of the counting rules, a model.

**How it showed.** Both checkers gave `wrong` for an incomplete copy, where the same gap at a URL is `unfinished`.

**The cause.** A file that was absent and one that was damaged made the same finding.

**The fix.** An absent file is `unfinished`. The report still names the check, and the exit status is still 1.

**Test.** `TestAFolderThatLacksAFileIsUnfinished`. It was seen to fail without the fix. `web/checker/agreement.test.ts` compares both checkers.

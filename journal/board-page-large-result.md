# The board page showed no result over 16 MiB

**Who found it.** A tester of the counting rules, a model.

**How it showed.** With 850 candidates under Meek, the page asked the servers for ever.

**The cause.** The result had the size limit of a status report.

**The fix.** The limit comes from the manifest, up to 500 MiB. If the contests could pass that, the page names `hustings verify` while it waits. A Meek contest of 1,000 candidates, at 23.5 MB, showed in 7 s.

**Test.** "the page reads the result of the largest contest" in `web/board/signed.test.ts` checks the bound against a real count.

**A limit.** Some twenty contests of that size together are more than the page can show.

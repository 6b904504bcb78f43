# The board page showed no result over 16 MiB

**Who found it.** A tester of the counting rules, a model.

**How it showed.** With 850 candidates under Meek, the page asked the servers for ever.

**The cause.** The result had the size limit of a status report.

**The fix.** The limit comes from the manifest. A first fix stopped at 500 MiB, the longest text that a browser can hold. The page now cuts the answer into contests, and parses and hashes one at a time. Beyond 32 MiB it keeps only each further contest's winners, and draws its count when the reader asks.

**Tests.** "the page reads the result of the largest contest" in `web/board/signed.test.ts` checks the bound against a real count, and was seen to fail with the old limit. `web/board/fuzz.test.ts` checks the reading in pieces.

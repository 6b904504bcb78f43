# The board page blamed servers that were well

**How it showed.** It said "Waiting for" a healthy mixer when another was down. With most replicas down, it showed running issuers as "Not working". The review of the third release found it in a browser.

**The cause.** Decryption by slices has three steps, and the status named whoever had not logged the present one. A mixer that died after the first was "Done", and the others, which need its shares, were awaited.
An issuer fails its probe while it cannot read the log.

**The fix.** No mixer is done until the slices are proved. While slices are missing and some mixers are down, the status names those alone. In an outage of the board, the page says that a failing issuer's or intake node's state is not known.

**Wrong guesses.** A mixer that is down during the poll, before its shuffle or before its first step of decryption was always named rightly. The first test of the issuers had only two of five replicas down, in which case they still pass their probes.

**Tests.** "the board page waits for the mixer that is down…" in `web/test/statements.test.ts`, and the first test in `web/test/board.test.ts`. The fix has no cost.

**At the third release (b7a05b1).** The first test of `board.test.ts` fails there in all three engines, with running issuers shown as "Not working". So does the mixer's in `statements.test.ts`, with "Waiting for: mixer:1 and mixer:2".

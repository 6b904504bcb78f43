# A host could change the page for everyone, and pass the check

**How it showed.** With one `Link` header, Firefox showed For as "Against", and the checklist said `good`. A content policy of the host's own chose the member's nodes, or reported each request.
A changed page was only `silent` if it came with status 503 or 203, with 16 MiB of padding, or one byte short. Browsers ran all four. A restart also made a replica forget
the addresses that others had left, and the pages that it had caught. The review of the third release found all that.

**The cause.** The check judged only a whole body with status 200, and looked at two headers. A browser shows whatever comes, and obeys dozens of headers.

**The fix.** Only a list of known headers and values passes, on the page and on the other files. Any body with more markup than a plain error page is `changed`, unless it is the start of the right page.
So is whatever this program cannot read though a browser might: another encoding, oversized headers, or gzip that only a lenient reader opens. Addresses and findings are kept in `hosts.json`.

**What was rejected.** A list of bad headers would have been out of date with the next browser. Decoding zstd would have needed another library, so a host may not use it.

**Tests.** `TestAChangedPageIsCaughtHoweverItIsSent`, `TestOnlyKnownHeadersAndEncodingsPass` and the others in `internal/server/site/check_test.go`, `TestTheWatchOnHostsOutlastsARestart`,
and `web/test/headers.test.ts` in Firefox. `TestProxiesKeepNoMembersAddress` now also runs the check through the shipped nginx and Caddy configurations. Two older tests served their page as plain text, and now name its type.

**Two holes in the fix.** A tester of the clients sent the page as two gzip members. Go read both and found the right hash, while Chromium, Firefox and WebKit read only the first. The page then had no frame, and spent slots without casting.
The check now takes exactly one member or Brotli stream, with no reserved flag. The same tester ran a script in Firefox from an empty error page, sent as XML with a `Link` to an XSLT, since headers were checked only on a success.
They are now checked on every answer, early hints included, and an error page must be HTML, plain text or JSON. Those cases are in `TestOnlyKnownHeadersAndEncodingsPass`.

**The cost.** A content network's own harmless header, or its scripted error page, raises the alarm until the operator turns it off. A restart no longer clears a finding.

**At the third release (b7a05b1).** `headers.test.ts` fails there: Firefox showed For as "Against", and the checklist said good. It now runs in all three engines, though only Firefox obeys that header.

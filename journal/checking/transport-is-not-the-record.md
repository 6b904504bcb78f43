# A fault on the way is no fault of the record

**The problem.** A reviewer, a model, served a true record's bundles with `Content-Encoding: gzip`, which tlog-tiles allows unasked. `verify` said "This copy of the record is wrong". The client had turned compression off, and never read that header. A test then showed the rest of the kind in both checkers: a body that is cut short, an error page with the status 200, and a redirect to a sign-in page.

**Options.** We could have recognised such answers, by their type or their length. But a proxy that cuts a body can also correct its length, and an error page can have any type. So the rule goes by what is signed. Bytes from a server that fail their hash or signature prove nothing, and the verdict is `unfinished`. The report still names the check and the publisher, and the exit status is still 1. Another election's manifest and a checkpoint that is too old are signed, and stay `wrong`.

**The cost.** A mirror that really has a damaged file is no longer called wrong. A copy in a folder gets that verdict.

Go's downloads now undo gzip in one function, within the limit for the file. The second checker's `fetch` always did.

**Tests.** `TestNoFaultOfATransportReadsAsOneOfTheRecord`, and its twin in `web/checker/http.test.ts`. The Go test leaves out wrong bytes for a chunk, which is asked for again for two minutes. Those four cases passed when run once. Two older cases that expected `wrong` from a URL now expect `unfinished`.

# Three changes for a reader of the code

A review of the fourth release found the code well layered, and hard to read. These three changes came first in the fifth, since each touches most files.

## One value for each version's rules

A manifest's version was compared with a number in about 80 places, in two languages. Nobody could list what version 3 meant, and a fifth would have added more.
`Rules` now has one named field for each difference, in `election/rules.go` and `protocol/rules.ts`. The two are written apart, since the second checker must not depend on the first.

I thought of one package for each version, as Belenios has. The versions here differ in a field or a check at a time, so that would have copied the state machine five times.
The shuffle and the result keep small numbers of their own, because they lie below the package that holds `Rules`, and their forms have changed less often than the record.
The test that forbids other comparisons goes by the usual names of a manifest, and not by its type. A type check would be exact, but would add a loader and several seconds to a test that catches the ordinary slip.

## One change of state a line

A program moved the statement out of 625 headers of `if` and `switch`, tests included. A header may still declare variables, or make the call whose `err` or `ok` it tests.
It also split 548 parallel assignments, but only where no later value could read an earlier target. Those in the arithmetic stay, where they spell out formulas.

## No network below the transport

To check a folder, an auditor had to trust the relay, the retries and an HTTP client, because the log's reader raced servers itself. `record.Log` now keeps the checks, and asks its `Copies` for bytes.
A folder is one kind, and `remote.Log` the other. The checker's code moved from `audit` to `internal/protocol/checker`, and `audit` adds the servers and keeps its API.

The other way was to leave `audit` as the offline part, and give servers a second public package. That breaks every program which passes a URL to `audit.Verify`.
The price of this way is that `go doc hustings/audit` shows a `Report` only as a name for the checker's type.

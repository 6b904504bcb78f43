# `results --export` saved another record than it had verified

**How it showed.** A tester of the clients cut one replica off, and gave its URL to `hustings results --follow --export record`. The command verified the election through the other replicas, and exited 0.
The folder held 2 of 5 ballots and no result. With a lying replica it held another election, with the opposite result. The officer's next steps publish that folder and delete the nodes' data.
The same tester killed `export` while it checked its copy, and the next run refused the folder.

**Cause.** The export knew nothing of the check before it. It fetched the manifest again, read only the one URL, and took a copy with no result for success, as `export` alone should.

**Fix.** The export takes the verified manifest, the verified checkpoint and every server that the check used. It passes over a server that lags, and the command fails unless the copy verifies and holds that checkpoint.
An export that finds a whole copy with no index page deletes what a kill left, and goes on with its check.

**Tests.** The four in `cmd/hustings/export_linux_test.go`, each of which failed without the fix.

**Cost.** `--export` now needs a URL. It never worked with a record's folder.

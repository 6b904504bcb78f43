# A poll opened and closed with no voting page at any link

**How it showed.** A tester of operations made the manifest with the third release, and upgraded before the replicas first ran. No replica then had the page that the manifest names, and every link answered 404.
Yet `/healthz` and `/can-vote` said `ok`, `officer open` gave no warning, and the poll closed on time with no ballot.

**Cause.** The replicas ask one another's `/healthz` to learn whether members can get the page, and that answer ignored the page.

**Fix.** A replica that lacks the page now fails `/healthz`, and says to give it `--page`. All that rests on that answer follows: `officer open` reports it, and while most replicas lack the page, `/can-vote` fails and the poll is held open as in any outage.

**Test.** `TestAReplicaWithoutTheElectionsPageIsNotHealthy`, which failed before.

**Cost.** The poll is also held open if members could use the command, or a host that has its own copy of the page. One operator ends that by giving the page, since the other replicas fetch it from that one.
A club has no `--page`, as the same tester noted. A replica also reads `page.html` in its data folder, so the message names that way too.

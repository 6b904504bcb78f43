# One lame replica stalled every issuer for 15 s

**How it showed.** A tester of the core killed one follower, dropped another's large packets, and paused three mixers for 1.5 s. The board was back at once, but no member got a credential for 15 s more.

**Cause.** The lame replica had a checkpoint first, and gave it to the issuers. The healthy ones did not have its tile yet, and said so. A reader asked each replica once, so it then waited for the lame one until the request timed out.
A liar that dripped its answer could have made that last for hours.

**Fix.** While one server is still at work, a reader now asks those that failed again, with a growing pause of up to a few seconds. That holds for every read of the log, for a checker's other downloads, and for a party's own entries.
Voters' batches are not sent again in this way, since their time is short and the replicas may be turning them away.

**Tests.** `TestATailDoesNotWaitForOneReplicaOnceTheOthersHaveCaughtUp` failed without the fix. `TestInsistingOutlastsASilentNodeAndStillHearsASlowOne` covers the mechanism.

**What we did not take.** Giving up on the slow server, as a voter's device does, would start each download again on a narrow link whenever one replica is down.

**Cost.** A reader that is waiting for the log to grow asks a dead replica every 2 s.

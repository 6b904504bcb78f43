# A claim front does not follow its issuer's move

This is open, and has no test in the repository.

**Who found it.** A tester of whole elections, a model.

**How it showed.** A group got a new public URL. Its claim front went on dialling the old one, and stayed in the balancer, so the new URL served nobody.

**Cause.** The front reads that address once, and talks to nobody who could tell it another.

**What was done.** Such a front now [leaves the balancer](a-deaf-front-kept-its-members.md), so the issuer serves members itself. The guide says to give `--node`. Following the move would need a route from each front to the replicas, which was not tried.

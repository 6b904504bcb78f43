# A claim front lost track of the replicas

**Who found it.** A tester of whole elections, a model.

**How it showed.** All three replicas moved, one at a time, and then an issuer did. Its running front never found it again.

**Cause.** A claim front asked for its issuer's new URL at the replicas' URLs in its own file, which nothing updated.

**Fix.** While it is linked, it asks its issuer for the public address book every 2 s, and keeps that in memory. It does not store it, since that book would make a moved URL look approved.

**What is left.** A folder in which nothing runs hears of no move, and a single `status` or `checklist` stores none. Once every replica has moved, such a folder needs a new `network.json`. The promise assumes one known replica.

**Test.** "follow the issuer after every replica has moved" in `TestFronts`.

# The officer's watch did not follow replicas that moved

**Who found it.** A tester of whole elections, a model.

**How it showed.** After all five replicas had moved in turn, the watch said that members could not vote.

**Cause.** It reads the address book again for each look, but in a folder that has no node, nothing kept that file up to date.

**Fix.** In such a folder the watch asks the replicas' public URLs for the signed moves every 2 s, with the party's key, and stores them. The public book would not do, since its URLs have no order, and a liar could give old ones.
A folder without a key still follows nothing, and neither does a single `status` or `checklist`.

**Test.** `TestAPartyWithoutANodeLearnsOfMovesAtPublicURLs`.

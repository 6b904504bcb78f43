# The result could overtake a replica's accepted risk

**Who found it.** A tester of whole elections, a model.

**How it showed.** The power failed while the replicas were counting, and all five went on with `--accept-risk`. The board logged the result at once, and then refused most of their entries. So `verify` showed one use of five, or none.

**Cause.** A replica posted its uses beside its other work, and nothing waited for that.

**Fix.** A replica endorses no result until the log has taken or refused its own uses. A majority's endorsements are enough, so one that has just accepted a risk also gives the others 5 s. Waiting for their word would let one liar hold the result back.
A replica that is slower than that still logs a warning, and `results` still asks each node.

**Test.** `TestAReplicaEndorsesNoResultBeforeItsRisksAreLogged`.

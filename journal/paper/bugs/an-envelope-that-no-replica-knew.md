# The desk confirmed envelopes that no replica knew of

**Found by.** The author of [the replicas' note](a-snapshot-forgot-envelopes.md), a model, on reading it again.

**How it showed.** A snapshot lost an envelope unnoticed in two cases. In one, the desk had recorded it while the board was out of reach. In the other, an older note reached the replicas after a newer one, as it can when two clerks work at once.

**Cause.** The desk said "Recorded" whether or not its note had arrived, and a replica kept whichever note came last.

**Fix.** A replica replaces a note only if the caller names the one that it holds. If most replicas do not answer, the desk still numbers the envelope, and tells the clerk to keep it apart and record it again later. Nothing on the machine can outlive its snapshot, so that tray is the only memory left. This rests on the clerk, as the number on the envelope does.

**Tests.** `TestASnapshotLosesNoEnvelopeThatNoReplicaHeardOf` and `TestASlowNoteHidesNoEnvelope`.

**Cost.** Envelopes that come during an outage are scanned twice.

**Not chosen.** Refusing envelopes without the board would stop the desk in every outage.

# Replicas that could call only one way saw no outage

**Who found it.** A tester, a model, left it as a lead. The model that fixed it then tried 18 sets of cuts on real programs, with three replicas.

**How it showed.** Under six of them, `/can-vote` said `ok` and no new member could vote. In four, no two replicas could both call each other. In two, the issuers or the intake nodes reached only a replica that could call no other.
When such a cut lasted past the closing time, the last call came as soon as it was mended, and the next member was refused.

**Cause.** A replica judged the board by its commits, and by the replicas that it heard. But the mixers' votes let empty blocks commit over links that work one way, and an idle board has no others.

**Fix.** A replica now counts another towards a receipt only if that one also takes its heartbeats, which the stream already acknowledges. With too few, it takes no submissions, counts an outage, and tells issuers and intake nodes that it does not work.
A single replica that is cut off in this way holds nothing open, since the others vouch for the board.

**What was not taken.** Each replica could send an empty batch as a probe. That needs no new checkpoint, so it could pass where an entry would not, and it would write to every log while nobody votes.

**Test.** `TestReplicasThatCallOnlyOneWayAreAnOutage`.

**Cost.** A replica is healthy one round trip later after its start.

# A false goal made a replica fetch nothing, without pause

**How it showed.** The random seed 10603861 with a liar ended in a storm of three million events, most of them within a third of a second. Nothing forked.

**Cause.** The liar gave a replica a goal whose index its log had passed, in a later term. Each fetch then got an empty reply, and each such reply called forth a fetch at once. The liar's repeats of its replies multiplied those.

**Fix.** An empty reply counts only if it shows that the goal is met. Otherwise the replica asks again after the usual half second.

**Test.** `TestAReplyThatBringsNothingCallsForthNoFetch` failed before, and the seed passes.

**Cost.** None.

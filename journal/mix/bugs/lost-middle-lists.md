# Pairs lost the list between two partners

**How it showed.** The judge and the review of the third release both found it. A power cut or a wipe of two partners lost the list between them for good, and one record kept only 4 of its 14 links checkable. With two mixers the count then hung. A partner with a restored
key folder released two proofs of one attempt. A replica that counted again deleted its middle lists, and a wiped one was healthy before it had them.

**Cause.** Pairs existed to keep three lists off the path to the result, so no quorum held those lists. The choice of salt was pinned only on the mixer's disk.

**Fix.** Mixers prove alone, and the code that made pairs is deleted. The last commit that has it is b7a05b1. A test-only prover still makes pairs for the tests of version 3's checker.
In a poll of version 3, half a pair that is no link counts as failed, and its mixer shuffles again alone. Seeds that an older release sealed are not opened, so none gives a second proof.
Replicas fetch a middle list as soon as its completion is logged, never prune it, and are unhealthy without it while any peer supplies it.

**Tests.** `TestTwoPartnersThatLoseTheListBetweenThemStillFinish`, `TestAMiddleListThatBothPartnersLoseStillReachesTheRecord` and `TestEveryListIsOnTheBoardAndPassesAloneBeforeTheResult` cover new polls.
`TestReleasedPollWithAPairAndAHalfFinishes` runs a poll that b7a05b1 left. `TestAReplicaIsNotHealthyWithoutAMiddleListThatAnotherHolds` and `TestALostMiddleListHoldsNothingUpAndIsKeptOnceFound` cover the replicas.
The tests of how partners choose a salt, publish their list and are moved went with their subject.

**Cost.** Every node fetches all seven lists before the result, and not four. An upgrade in the middle of the mix repeats any shuffle that was not yet logged.
A replica of version 3 whose middle list is lost says that it is unhealthy for about 10 s after each start.

**What we dropped.** The first plan had a first partner publish its list, and make it again from its seed if it was lost. A new attempt needs none of that code, and also works when the key folder is gone.
A list that a whole pair of the old release has already lost stays lost, and the checker says so.

# A mixer or custodian could fill the replicas' disks

**How it showed.** The reviews of the third release's mix and board both found it. One mixer could log 1,000 lists for each box, and have 8 more stored between any two. Once a stand-in had carried, any custodian could upload without limit.

**Cause.** The log's rules allow 1,000 attempts, so that no honest mixer runs out. Nothing else bounded them, and custodians were simply exempt from the allowance.

**Fix.** A replica fetches 8 different entries of one author, kind and box at once, logged or not. It then waits 1 s for the next, and twice as long for each further one. Mixers guess at an unverified input 6 times, and not 32.
A custodian that stands in gets 16 lists of each box on top of its allowance.

**Tests.** `TestAMixerCannotHaveTheBoardStoreOneListAfterAnother` and `TestACustodianCannotFillAReplicasDiskAfterAStandIn`. `TestAReplicaTakesUnder30OfAMixersListsInAWeek` replaces
`TestAReplicaSignsForOnlySoManyOfAMixersLists`, which asked for a refusal within 100 lists. Nobody could show that a fixed cap never stops an honest mixer for good.

**Cost.** A mixer whose hardware spoils many proofs waits ever longer. Pacing only the logged entries was the first idea, but with 8 unlogged tries between them it admitted over 200 lists in a week.

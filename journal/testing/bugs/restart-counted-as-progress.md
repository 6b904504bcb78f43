# The simulation took a replica's own restart for progress

**How it showed.** I found it in the trace of [a seed that had just begun to pass](../../board/bugs/gave-up-on-witnesses-too-soon.md). The run ended at the moment when all four honest replicas had stopped to retreat, with nothing new standing.

**Cause.** The demand for progress passed over replicas that were down, since a script may have killed them. That included one that had stopped to leave a branch, and would start again by itself.
So a run could end early, once every replica that lagged was in such a restart. All the [earlier runs of seeds](simulation-excuses.md) had this gap.

**Fix.** Such a replica counts as lagging.

**Tests.** Three scenarios had passed through the gap. None of them showed a fault in the rules.

| Scenario | What happened after the restart | It now |
| --- | --- | --- |
| `TestWitnessedASplitOfTwoFirmBranchesEndsThoughReceiptsNeedFour` | All four had restarted, and rightly waited for the issuers, which the script kept down. | starts the issuers after the first retreat, and demands progress within the same 30 s |
| `TestWitnessedWitnessesLeaveABranchThatHasLost`, `TestWitnessedReplicasGoOnAfterAnUpgrade` | Four went on in time, and the fifth was left out for the 10 s of its turn. | demands four within 10 s, and the fifth within 20 s more |

**Cost.** None in the product.

# Voters who share the nodes' starved cores are refused as late

**Who found it.** A tester of whole elections, a model, and later the judge's `torn`.

**How it showed.** With the nodes and the voters together on two cores, `cheats` refused 384 to 521 holders of credentials after the officer's stop, in three runs of three. With the voters on other cores, nobody was refused in three runs.

**Since then.** The close [waits for those whose claims were logged in a crowd](../../voting/bugs/newcomers-overtake.md), until every claim has a ballot or they must have been back. At f9092502, `cheats` on two shared cores held in three runs of three, with its cores full for 100%, 87% and 58% of the time. Other fixes came in between, so that does not show which one helped.

**What is left.** One run of `torn` on two full cores, at 3ba0b881, refused 11 members who had begun before an outage. Those devices load the election from a replica, and begin again whenever that takes over 5 s.
The refused ones that had begun in the first minute all sent their first claim after the last call, so no issuer had seen them wait. The history does not show whether the replicas' gates or the voters' own share of the cores held them up. Nothing was changed for that, and the next run held.

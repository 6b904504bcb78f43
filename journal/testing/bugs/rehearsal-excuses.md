# The rehearsal's history check excused too much

Reading the check showed five failures that it would have passed.

| It excused | Now |
| --- | --- |
| a voter of the last 2 s who got a credential, and whose ballot was refused as late | Only a refused claim is excused. The grace period exists for that ballot. |
| any rival that was refused as late | The history has the moment of such a refusal. It must follow the closing time for a claim, and the grace period for a ballot. |
| any refusal of a wrong code or a forged ballot | The reason must be the one that the log gives: forged, not on the roll, or taken with a receipt for the slot's claim. |
| checkpoints that do not stand, for the whole run, from a replica that lied once | They are allowed from the order until 18 s after the lie, since an order can take 3 s and a reader's request 15 s. |
| any wait for a receipt | Voters may not wait for 30 s with none of them served. The lengths of the faults are added, but not those of a replica's lies. |

The last limit is on the stall, and not on each voter's wait, because a workload may overload the machine on purpose. The two tests with a lying replica also hold every single wait to 30 s.

`TestEachPlantedBugIsCaught` has a case for each row, and each case failed when its rule was taken out. The rehearsal's tests pass under the stricter check, so these excuses hid no bug in them.

The review of the third release reported it.

# Newcomers overtook those who were turned away

**Who found it.** The judge's scenario `crowded-close`, which a model wrote.

**How it showed.** Nodes that served about 45 voters a second were offered 300. Everyone who was in time got a receipt, but the last call came 203 s after the deadline, and at least 3,673 late members were counted.

**Cause.** The last call waits for those who were waiting. These voters send their claims without standing in the line before `/ready`. A node that shed claims took whichever came when it had room, and those who had waited longest asked least often.
It also could not tell them apart, so each refusal of a newcomer counted as one of the member who had waited longest.

**Fix.**

- A node that is behind holds an entry for 1 to 3 s, and gives its places to the longest wait. It remembers the claims that it refused, and a claim says how long it has waited. A ballot says nothing, since that would date its claim.
- A client that many voters share also gives its places to the one who began first.
- A front stops waiting for a refused member once the log shows their slot as claimed.
- Such a member may not have had their answer yet. So the close waits for them, which admits no newcomer. It waits for no crowd once every claim has a ballot.

**Tests.** `TestThoseWhoWereTurnedAwayGoBeforeNewcomers` had been expected to fail. These each failed with parts of the fix taken out: `TestAWaitElsewhereCounts`, `TestAClaimLeavesTheLineWithItsMember`, `TestThePollWaitsForAnAbsenteeUntilTheyAreServedElsewhere`, `TestAVoterKeepsTheirPlaceFromRoundToRound`, `TestOnlyAClaimSaysHowLongItHasWaited` and `TestAfterACrowdTheCloseWaitsOnlyForThoseWhoHaveNotCast`.

## Every run of `crowded-close`

The close must come within 110 s of the deadline. The machine's other cores were full.

| code | in time | why not |
| --- | --- | --- |
| before | 0 of 1 | |
| a line by age | stopped | I had forgotten to call the next in line when work ends. |
| the same, mended | 1 of 2 | The close seems to have waited a minute for refused ballots that had long been saved. |
| intake nodes also look refused ballots up | 2 of 3 | Some claims timed out, and those still counted as anyone. The look-ups were then replaced by comparing claims with ballots. |
| the line holds an entry for only 1 s | 0 of 3 | Even claims two minutes old were refused, apparently since a starved board answers in bursts, seconds apart. |
| it holds up to 3 s while few places come free, as at 99ff593b | 3 of 3, after 71 to 80 s | |
| 3ba0b881, run by someone else | 0 of 1, after 115 s | See below. |
| a stated wait [counts only in a crowd](../../closing/bugs/a-junk-claim-held-the-poll.md), as at f9092502 | 2 of 2, after 61 and 68 s | |

## What is left

The late run's core served only about 50 voters a second, against about 100 in the three before. It served them in order. But the last call waits for all who began to claim by 30 s after the deadline, since a member who was in time may take that long to reach an issuer.
Those 30 s, a minute for the 3,000 who then waited, some stragglers and the grace period make 115 s. A shorter allowance would risk the votes of members who were in time, so it stays.

A crowd that waits [outside the gate](no-word-outside-the-gate.md) is still served in no order.

**Cost.** A device now hears `busy` after 1 to 3 s, where it heard it at once. After a crowd, a poll with a short grace period and an unused credential can close up to 68 s after its last claim.
A device that overstates its wait goes first, as it does before `/ready`.

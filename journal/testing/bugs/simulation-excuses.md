# The simulation excused too much

The review of the third release found five ways for one liar to halt the board, and the simulation had missed them all.

| It used to | It now |
| --- | --- |
| have a liar that never chose whom to speak to | has one that ignores some followers, and a puppet that gives any follower any branch |
| apply batches in no time | takes up to 100 ms for each, and seconds for a liar's |
| excuse any split once a replica had gone unheard for 500 ms, at any time, as in 53 of 88 seeds with a liar | excuses none on a board of five or more. A smaller board with a liar may need its operators in one seed of 500. |
| start its limit again when a split ended, and give a replica 2 more minutes | allows 30 s and 80 s in all from the healing. On a sound network, `TestRandomLiesPauseVotingOnlyAsPromised` measures every pause from its start. |

The three seeds that once halted, and whose test had been deleted, are back as scenarios: 811772 and 886932 as `TestWitnessedFastClocksDoNotRepeatARestartForEver`, and 930830 as `TestWitnessedSplitIsResolvedThoughOneBranchLooksLikeAPrefix`.
`TestWitnessedALiarCannotClimbToTheLastTerm` has a lower bound again. It is 2^39 where it was once 2^45, since replicas now believe less.

The stricter runs at once found that a leader could [keep one follower out for good](../../board/bugs/ignored-followers.md). `make planted` has a bug for each new rule, and showed that three scenarios did not reach the rule that they were written for.

## The runs

The aim was 100,000 new seeds with one liar and one lying witness, on the final rules. That many ran on 1a5141c, which has them, and one missed a time limit. Runs that aim at one kind of lie find more, and ran only on the rules just before. Each seed ran once on each set of rules.
Only the runs from 16b664a on counted [a replica that is restarting](restart-counted-as-progress.md) as lagging, so some of the others ended too early.

| rules | seeds | forks, lost receipts, honest replicas barred, or need of an operator | missed a time limit |
| --- | --- | --- | --- |
| 1a5141c, the final rules | 100,000 with a liar, from 11,300,000 | 0 | 1: seed 11377488 |
| 4b02355, which lacks [one condition](../../board/bugs/retreat-from-entries-that-stand.md) | 30,750 with a liar, from 11,200,000 | 0 | 1: seed 11215276 |
| 4b02355 | 6,500 aimed at false snapshots, and 2,000 at retreats in doubt | no fork or lost receipt, but [one lasting halt](../../board/bugs/two-victims-of-false-snapshots.md) | 0 |
| 4ac9a62 | 12,250 with a liar, from 11,100,000 | 0 | 0 |
| a draft of 4ac9a62 | 15,500 with a liar, from 11,000,000 | 0 | 0 |
| drafts of 4ac9a62 | some thousands aimed at false snapshots, splits and a quorum of four | no fork or lost receipt, but [three lasting halts](../../board/bugs/two-victims-of-false-snapshots.md) that were older, and two failures that [the draft had caused](../../board/bugs/retreat-from-entries-that-stand.md) | 3, of which [one is open](../../board/bugs/slow-split-with-a-quorum-of-four.md) |
| 16b664a | 59,500 with a liar, from 10,800,000 | 0 | 1: seed 10861081 |
| 662dbae | 100,000 with a liar, from 10,700,000 | 0 | 1: [seed 10796995](../../board/bugs/gave-up-on-witnesses-too-soon.md), whose split ended by itself after 37 s |
| 320873b | 19,750 with a liar, from 10,600,000 | 0, but [a storm of messages](../../board/bugs/empty-fetches-without-pause.md) | 0 |
| fbe89e7 | 9,750 with a liar, from 10,500,000 | 0 | 0 |
| 63695c4 | 20,000 with a liar, from 10,400,000 | 0, but [a leader sent itself a message](../../board/bugs/leader-sent-itself-a-proposal.md) | 0 |
| 19f523c | 47,500 with a liar, from 10,200,000 and 10,300,000 | no fork or lost receipt, but [one lasting halt](../../board/bugs/two-of-four-ended-an-exchange.md) | 1: [seed 10207865](../../board/bugs/two-kept-out-of-a-finished-board.md) |
| 098059e | 71,250 with a liar, from 10,100,000 | 0, but [a replica joined too early](../../board/bugs/joined-too-early-after-going-back.md) | 0 |
| e0b0f17 | 2,100 with a liar, from 9,300,001 | 0 | 0 |
| cd8ce37 | 36,000 with a liar, from 10,000,001 | no fork or lost receipt, but three lasting halts: seeds [10012880](../../board/bugs/two-of-four-ended-an-exchange.md), [10017361](../../board/bugs/true-log-at-a-false-position.md) and [10028427](../../board/bugs/restarted-replica-sat-out-an-exchange.md) | 1: seed 10003356 |
| f2dfa79 | 20,000 with a liar, from 7,000,001 | 0 | 1: seed 7003773 |
| f2dfa79 | 2,000 aimed at splits, and 3,000 in the usual mix | 0 | 0 |
| two changes earlier (87c4fed) | 35,000 with a liar, from 6,000,001 | 0 | 1: seed 6018360 |

The misses of seeds 7003773 and 6018360 had [one cause](../../board/bugs/silent-replica-waits-for-its-turn.md), which has since been fixed, so those are no longer the final rules.

Seeds 10861081 and 11215276 fail both before and after the last changes, and break no promise. In each, three replicas were serving while the fourth sat out its turn, and all four served 28 s and 27 s after the healing.
The promise gives that replica 80 s, but the test allows only 25 s where the liar neither forges nor ignores anyone. We left that limit as it is.
Seed 11377488 looks the same, and fails on 16b664a too. Three replicas joined 14 s after the healing and served new entries. The fourth joined after 24 s, and did not yet serve when the test ended.

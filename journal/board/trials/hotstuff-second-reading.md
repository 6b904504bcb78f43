# A second reading of HotStuff-2

The [new agreement](../hotstuff.md) will hold every ballot, and its core and [checks](hotstuff-checks.md) had one author. This is a reading by another, with attacks on what no paper covers.
It found no fork and no lost receipt. It found seven other faults, all outside the published rules, and all are mended.

## What could be had of the paper

**Not its text, and not its own lemmas.** I had the abstract of ePrint 2023/397, the openings of the authors' summary and of a reader's notes, and the notes of the implementation `dshulyak/hotstuff2`.
The nearest proof was a TLAPS one of three-phase HotStuff, in `leandernikolaus/hotstuff-ivy`. It holds for any quorums that meet in a correct member, and has the same voting rule: the parent's view is at least the lock.
So the lemmas below are the usual argument, worked through for two phases. Somebody who has the paper should still compare them with it.

## The proof, and the code that it rests on

| what is needed | where it holds |
| --- | --- |
| A signature means one thing. | `keys.message` covers the election, kind, epoch, view and block. `Block.Seal` covers every field. `verify` demands distinct signers, and the block that was signed. |
| Any two certificates share a good member. | `Quorum.Enough`. `TestQuorumsMeet` tries both quorums, 1 to 7 replicas, every majority as the receipts' quorum, and 1 to 64 mixers. |
| A good member gives one first vote in a view. | `vote` tests `Votes[First].Cast`. Only `enter` clears that within an epoch, as it raises the view. `publish` signs only what is synced. |
| **So a view certifies at most one block.** | |
| A second vote is for the present view's certified block, and locks on it. | The second half of `vote`. The lock and the vote are in one save. A member that has left the view gives none. |
| A lock never falls, and no first vote is below it. | `vote` tests `ParentView >= Lock`. Each other assignment takes a maximum, or the present view. |
| A block's parent is certified and earlier, and the block keeps all of it. | `takeProposal` and `follows`, which mixers run too. `valid` ties a new base to a log that the voter has reached. |
| **So after a commit, every later certified block extends it.** | Take the first that does not. A good member is in both certificates, and locked before it left the commit's view. So the parent is of that view or later, and extends the commit. |
| A view opens only on a certificate, which others are shown. | `learn`, `show` and `followTimeouts`. Liars alone make none. |
| An honest leader learns every honest lock in time. | A lock is never above `High`, which statuses show. `mayPropose` waits. Its shortcut may lose a view, but not the same leader's twice running. |

The bad members that this allows are fewer than a third of the mixers, and these replicas. Two lying mixers are therefore outlasted from seven mixers on.

| replicas | 1 or 2 | 3 or 4 | 5 to 7 |
| --- | --- | --- | --- |
| plain | none | one | one |
| strict | none | one | two |

The same test shows that each hearing meets each quorum in a good member, that each checkpoint has a good signer, and that each adoption hears one of those. The model covers more stale replicas than this table.
An honest replica signs only a prefix of a committed log, so no checkpoint stands for anything else, and two that conflict need two conflicting commits.

The paper promises that blocks commit. It says nothing of whose batches are in them, or of receipts, and those were the two worst gaps.

## The faults

| fault | shown by | mended by |
| --- | --- | --- |
| One liar could ruin a new election. It proposed to adopt the zero tree, which the ledger took for the empty log. Nobody could install that, so each replica would stop at every start. The simulation made the same confusion. | `TestAdoptsNoLog` | The zero tree is never adopted. |
| One liar could stop an honest replica's voters for good. It passed over a batch, which everyone but its author then dropped, and kept the author too far behind to lead. With round trips of 40 ms, a voter waited 38 s of a run of 40. | `TestPassedOver` | Peers keep such a batch, and a replica asks a block's voters first. The longest wait is 0.7 s. |
| Two liars could stall all receipts under the strict quorum, with two mixers down. They moved a mixer's head on by one true entry at a time, so every honest proof was out of date. A voter waited 26 s of 30. One liar beside a dead replica did not manage it. | `TestCreepingHead` | A replica keeps to a peer's ask until that stands. The longest wait is 0.7 s. |
| While a board waited to adopt a log, a liar could offer 2^40 entries of junk, all of which were to be stored before any was checked. | `TestHoldOfEndlessJunk` | Entries are checked as they come. |
| A board that waited for a missing replica could delete no save, and stored 6 GB a day. This needed no liar. | `TestLongWait` | Live batches are saved again. |
| A replica that had missed a new epoch could take that epoch's checkpoint for a fork, and stop. | `TestCheckpointBeforeEpoch` | It only ceases to vote and serve. |
| A replica that lagged into a new epoch did not sign its log until another batch came. | `TestEndAfterNewEpoch` | It no longer compares counts of two epochs. |

## The review of the design

Each of that review's eleven corrections was compared with the code.

| correction | state |
| --- | --- |
| 1. Void batches are the same everywhere. | Done, in `ledger/batches.go`. |
| 2. A second try at an upgrade is safe. | Done: `Bind`, `adoptable`, `Task.Keep`, the blobs in `Hold`, and `stand`. The simulation goes back to the old release only with four unmarked replicas, so `--without` there is untried. |
| 3. A base is checked exactly. | Done, with rows in memory and not on disk. A replica that has lost them refuses more bases, which is safe. |
| 4. Locks on a commit and on a parent. | Done. |
| 5. Timers follow the lag. | Done. |
| 6. Issuers are asked unless three joined replicas are heard. | Done, in the poll. A wiped replica that nobody shows a commit takes itself to be in the set-up, and does not wait for them. |
| 7. Epochs. | Done. |
| 8. Thin statuses for mixers, and no views after the result. | Done. |
| 9. Strict as the default, and its broken promise. | Waits for the linking. |
| 10. Bounds. | Done, but for the two faults of storage above. Nobody is barred, and asks replace the signing of every end. |
| 11. The judge. | Waits for the linking. |

## Bounds

`FuzzLiars` gives a running board signed statuses and batches through the wire format, with each field true, nearly true or extreme, while its members restart and lose disks.
In 309 runs of 1,000 statuses, and 449 after the mending, no member panicked, forked or held too much. Its six seeds reach 95% of the core's statements.

These are bounded, and were only read:

- A lying leader can order old batches of honest authors again, a share of each. All are checked again, so its view can cost five shares of proofs and not one.
- A peer's budget in `link.go` counts the time to hear its message, but not to decode it or to take the step that follows.
- A request for a new epoch stays good until that epoch begins. Two liars can add theirs to one honest request, and then keep the epoch from adopting a log until the operators leave them out. Nothing is lost.

## Would the checks notice?

I planted 26 bugs of my own in the core. The core's tests, the scenarios but for the table of waits, and the usual 46 seeds caught seven. Another 230 seeds caught one more.
Among the rest were a second first vote after a restart, no lock at a join, no nonce, and four faults of adoption. The model has some of these as bugs of its own, but it shares only the quorums with the core, so it cannot notice them there.
**Many passing seeds therefore say little about the rejoin or adoption.**

`rejoin_test.go` and `adoption_test.go` now try each such rule by itself, and all 26 are caught.

The simulation has no flag that excuses a failure. Its liars were too tame, though: none skipped a batch, asked for a true checkpoint in bad faith, or named a tree that is no log.
After the mending, the 920 seeds from 7,000,000 pass.

# Witnesses

## The problem

A checkpoint needed three of five replicas. A leader that gave two pairs of followers different entries, and signed both logs, therefore made two
valid checkpoints. After a power cut the board also needed all five replicas, since the absent one might be the only one that remembered a receipt.
Both faults have one cause: nothing outside the replicas remembered the log.

The mixers belong to rival groups and already follow the log, so they became witnesses. [Replication](../../docs/replication.md) has the six rules.

## Choices

| question | chosen | why |
| --- | --- | --- |
| Where do the rules live? | In three packages with no clock, disk or socket: `core`, `notary`, and the witness's `Check` | An earlier draft of the rules, argued by hand, forked in four ways. The simulation had to run the real code, not a model. |
| When are witnesses asked? | Only when the fourth replica's signature is 30 ms late, and once a second to keep their heads recent | An ordinary receipt then waits for no mixer. |
| Who asks them? | The leader, then each other replica 300 ms after the last | A witness cosigns nothing shorter than its head, so replicas that ask at once spoil one another's rounds. |
| How does a restart of four shut out an older checkpoint? | A restart entry, and provisional checkpoints until five witnesses have cosigned it | Without a new entry, the new log can be a prefix of the dropped one, and witnesses would still take that. Without the provisional form, four signatures would stand before any witness had seen them. |
| Which term follows such a restart? | One in a random new epoch | Two groups that have forgotten each other must not give two entries the same term and index. |
| May a witness go back to a shorter standing checkpoint? | No | Anybody could replay an old one, and so erase its memory. The price is the three-way split below. |
| What bars a leader? | Two replicas' accusations | One accuser may be the liar. |

## What the simulation found

It runs five replicas and seven witnesses, or other sizes on every tenth seed, for 20 s of faults. It has either one liar or two stale replicas, and up to two bad witnesses.
After every signature it checks that no two conflicting checkpoints could be put together from all the signatures ever made. At the end it demands
that every honest replica serves a log with all that ever stood. **No seed in the table forked the log or lost a receipt.** Each left the board halted, or blamed the wrong replica.

| seed | what went wrong | what was done |
| --- | --- | --- |
| not kept | A restart that had dropped a standing checkpoint had the later terms, and won every later exchange. | Such a log is set aside first. |
| not kept | A censor that led just after a restart was never deposed, since replicas that have not joined propose nothing. | They propose a dummy batch. |
| not kept | A liar changed an earlier leader's entries as it passed them on, and the honest leader was barred. | Only a batch that came straight from a term's leader counts against it. |
| 2484 | Resolving a split chose the Raft log with the latest term. That replica had applied only the empty first batch of a dropped epoch, so its signed log agreed with the winner's, but its Raft log lacked the winner's entries. | It sets its log aside too. |
| 3140 | Four witnesses were split two and two, so no branch had a majority. | Half is enough. Nothing changes for an odd number. With two or four mixers the command now tolerates no bad one, and says so. |
| 9323, 15392 | A replica lost its log but kept a write-ahead log from a dropped epoch. It took that as proof of lost ballots, and stopped. | Entries of a later epoch count only if the witnesses reject the log. A named scenario then showed that the dropped epoch's terms could be used again, so that case now begins a new epoch too. |
| 225692 | The liar claimed to extend two conflicting logs, and all five went on with different states. Nothing stood for 18 s, and the last replica was still catching up when the time ran out. | Logs are compared pairwise. When a split ends by itself, the test's 25 s now count from then. |
| 408484 | The case of seed 2484 without a split: every restart chose a Raft log from an abandoned epoch, which three replicas could not follow. | Such a log is passed over, in a new epoch, if the witnesses accept the longer one. |
| 655 | A censor held the most recent Raft log and would not supply it. Two pairs of replicas took turns to leave it out, so neither pair had a majority. | A replica that fails to supply its log is left out of two exchanges. |
| 605505, 609382 | The first fix for seed 655 kept leaving out any suspect until the replica had joined. Three honest replicas then each left out a different one, without end. | The fix above replaced it. |
| 754855 | A replica that had lost its log remembered an index beyond the chosen Raft log, and stopped for lost ballots, though two others still had that many entries. | Entries count as lost only if no replica in the exchange has that many. |
| 237588, 243771 | Two witnesses were left on a branch that had lost, and a second split divided the other five. No branch had four. | Not fixed in the code. The runbook has one mixer delete its head, and the simulation's operators now do the same. |

Seeds replay exactly only on the code that they ran on, so most of these are kept as named scenarios or planted bugs. The last four rows have only the random runs.

The three-way split could be prevented if a witness moved to a shorter standing checkpoint on proof that it conflicts with its head. Only a holder of the losing log can
make that proof, and the C2SP request has no place for it. It came up twice in about 85,000 seeds, and needs two lies or two double rollbacks within seconds.

The 300 seeds of an ordinary test run found none of the numbered faults, which came between once in 5,000 seeds and once in 100,000.
The weak point is that each replica decides alone whom to leave out of an exchange. A [back-off](#three-later-fixes) works round that.

## The runs

**Simulation.** After each fix the set began again on fresh seeds, and a set was stopped once a fix had made it out of date. Three sets ran to their end.

| code | seeds | forks or lost receipts | no progress in time |
| --- | --- | --- | --- |
| e7e0ea4 | 800,001 to 900,000 | 0 | 2: seeds 811772 and 886932 |
| 6988846, since reverted | 900,001 to 1,000,000 | 0 | 6: seeds 910214, 930830, 955125, 955186, 960891 and 986218 |
| 6010b51, whose rules are the present ones | 1,100,001 to 1,200,000 | 0 | 1: seed 1164220, which fails on the earlier rules too |

So the set is not clean. [What was left open](#what-was-left-open) describes the last failure. The simulation also excuses a split that has too many bad witnesses, or too few replicas left, to be resolved.
It counted 383 of those in the first set and 350 in the last.

**Random schedules.** `hustings rehearse random N` for N from 201 to 250 ran once each on the small groups, at 93db0f6, whose board lacks only the fix for seed 754855. All 50 passed the history check.
Of them 13 had a lie, 18 a censor, 32 a destroyed node and 16 a flood. Some 120 schedules on earlier commits passed too, so the rehearsals found none of the simulation's faults.
Schedules 301 to 350 ran once each at 67337b3, with the present rules, and all passed. Of them 6 had a lie, 19 a censor, 31 a destroyed node and 13 a flood.

**Time until voting resumes.** Each situation ran three times at 93db0f6, with `hustings rehearse` on production groups, at 300 voters a second for 24 s. All 20 nodes shared one machine of 32 cores with
other work, at load averages of 140 to 280, so the figures are on the slow side. The pause is the longest time in which no voter got a receipt, taken from `history.jsonl`. Every voter got one, and every run verified.

| situation | longest pause, s | longest wait, s |
| --- | --- | --- |
| One replica is destroyed. Two others are killed 1 s apart, for 2 s each. | 4.2, 4.4, 4.7 | 5.7, 5.5, 6.2 |
| All five are killed, and four return after 2 s. | 4.9, 4.6, 4.9 | 6.5, 7.6, 7.5 |
| The leader censors for good. | 2.0, 2.0, 1.4 | 3.9, 2.4, 3.8 |
| The leader lies for good, and its first branch stands. | 0.3, 0.1, 0.7 | 1.7, 0.3, 2.7 |
| The leader is destroyed, and 4 s later the next one. | 0.3, 0.4, 0.2 | 1.3, 1.6, 0.7 |
| All seven mixers are down for 17 s. | 0.1, 0.1, 0.1 | 0.5, 0.7, 0.7 |

The first two pauses include the 2 s in which the replicas were down, and the 1.5 s for which four wait for the fifth.

## Planted bugs

`planted_test.go` holds 48 changes to the real source: 15 against replication, 23 against the six rules, 5 against the resolving of a split, 4 against the check of terms, and 1 against the back-off. Each was caught by a named scenario or within
3,000 seeds, at cb59107 or 93db0f6, or for the last ten at 6010b51. This table gives one for each rule.

| rule | bug | caught as |
| --- | --- | --- |
| 1 | A witness cosigns without a proof. | a fork, at seed 116 |
| 2 | A checkpoint stands with four witnesses. | a fork, at seed 279 |
| 3 | A witness moves back to an old standing checkpoint. | a fork, at seed 299 |
| 4 | Four replicas restart without asking the witnesses. | no progress, at seed 559 |
| 5 | A replica forgets the checkpoint that won. | a signature against that checkpoint, at seed 1154 |
| 6 | Followers never depose a censor. | a failed scenario |

The bug against rule 4 made no fork, because the provisional checkpoints are a second guard. Removing those instead is caught by a scenario of its own.

## Three later fixes

**Restarts could repeat.** In seeds 811772 and 886932 nobody lies. Two replicas with fast clocks took turns to end an exchange that left the other out. Each new nonce restarted the 1.5 s for
which the other three waited, so those never joined them. Commit 6988846 restarted the wait only when a silent replica appeared. Five of the next 100,000 seeds then repeated their exchanges around a
misbehaving replica, so it was reverted. Now a replica that has ended two exchanges in vain waits a random time longer, which lets the slow ones finish. The randomness comes from the nonce, so both seeds
run as before until the back-off acts. Having the replicas agree on whom to leave out would remove the cause, but is a larger change, and was not tried.

**One split survived the command.** In seed 930830, with four replicas, one replica's log was a prefix of the winner's although it had applied another batch. Replaying the winner's later batches split the log again.
Under `--resolve-split` a replica now drops its applied Raft entries, so one with a shorter log has to download the winner's.

**Absurd terms halted the board for good.** An allowance limited them, until [second opinions](lying-replica.md) replaced it. These simpler ones were rejected.

| rule | what is wrong with it |
| --- | --- |
| Allow each message one epoch's jump. | A liar repeats the step, and reaches the top in four million messages. A planted bug shows the climb. |
| Believe only what two peers report. | An honest replica can end an exchange alone, and the others would then never hear it again. |
| Use only an allowance that grows with time. | A wiped replica would wait for it to grow, on a board that has had many restarts. |

Reports gained the sender's current term, because the term that they already held is frozen when the wait ends. The random runs have no liar that falsifies terms. Only named scenarios do.

## What was left open

The [next release](lying-replica.md) took these up.

**A lying leader of three.** In seed 1164220 the liar leads on a branch of its own. One honest replica tries without end to download that log, and makes no complaint while it does. Voting resumes once the liar is stopped.

**A split in the very last batch.** If the batch that added no entry is the last of both logs, they end at the same position and nothing is downloaded. A second `--resolve-split` then ends the split, as a scenario shows.

**False terms that are believed.** A liar can unseat leaders with small steps until it is stopped. By the rule, it can also lift one honest replica beyond the others' allowance, and that one must then be wiped. No test does that.

**False indexes.** A snapshot that is offered with an absurd index is not checked, and might use up the indexes as absurd terms did the terms. This comes from reading the code, and was not run.

## The two quorum rules

The other rule is "always three replicas and five witnesses". It is commit 0f745f8, and dd38209 takes it out again.

| | four replicas, or three and five witnesses | always three and five witnesses |
| --- | --- | --- |
| A fork needs | two bad replicas, or one and three bad witnesses | three bad witnesses, however many replicas lie |
| A restart needs | five replicas, or four and five witnesses | three replicas and five witnesses would be safe, though that commit still asks for four |
| Voting stops with | three replicas down, or two replicas and three mixers | three replicas down, or three mixers |
| A receipt waits for | the fourth fastest replica | the third fastest replica, then a round trip and a sync at the fifth fastest mixer |

Both were built from the same code and run in turn on separate machines, three times each. Figures are the p99 wait in ms. The load is 3,000 voters a second on
nodes of 2 cores, unless the row says otherwise.

| | four replicas, or three and five witnesses | always three and five witnesses |
| --- | --- | --- |
| no fault | 191, 164, 178 | 173, 188, 184 |
| the median in those runs | 130, 125, 127 | 132, 140, 140 |
| 10,000 a second, on 8 cores | 183, 185, 182 | 195, 193, 194 |
| three sites, 40 ms apart (target 600) | 505, 489, 493 | 673, 846, 840 |
| the 10 s after the leader is killed | 198, 180, 206 | 179, 242, 199 |
| the same for an issuer | 173, 179, 205 | 216, 186, 275 |
| the same for an intake node | 181, 171, 229 | 193, 178, 420 |
| the 10 s after the leader is paused | 499, 459, 596 | 464, 462, 530 |

In one site the second rule adds about 10 ms to a wait. Across sites it adds 180 ms to the median, and misses the target.

The first rule was kept. Mixers are run by rival groups, and under the second rule any three of them could stop a poll by switching off. It also puts a mixer's disk in
every voter's wait, twice: once for the claim and once for the ballot.

## A test that failed on a busy machine

`TestInvalidEntryFromPeersStopsTheReplica` cut two of three replicas off, put an invalid entry in one's store, and had the other restore from it once. The failure came back at
4b5525e when the test was repeated under load. Its log shows that the replica left alone had been the leader, and that the other two elected a new one 30 ms into the restore.
Whatever they then applied made the liar forget its planted entry, so the one restore failed, and the test discarded that error and waited. The fault was the test's.
It now cuts off two of five, who cannot elect anyone, and repeats the restore until it takes.

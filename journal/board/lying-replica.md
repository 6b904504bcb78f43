# A replica that lies

## The problem

Witnesses kept one lying replica from forking the log, but it could still end the election. At 5cb1a39 a follower halted the board for good with one snapshot offer at
index 2^62, logged an entry whose blob nobody held, and got the honest leader barred with two appends. All three have one cause: a replica changed its lasting state on one peer's word.
[Replication](../../docs/replication.md#a-replica-that-lies) has the rules that now hold.

## Choices

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Keep Raft? | Yes, but its commit is only advice. A replica applies what its peers agree on, and may drop the rest. | A Byzantine library needs four of five, so two crashes would stop it. A protocol of our own would have lost the library's flow control and its years of use. |
| How is a term or a leader proved? | By the reports that every replica already sends to all the others. | Signed votes and batches prove no more to a replica that hears the voters itself, and cost a signature for each batch. They would let a leader be named to outsiders, which these rules cannot. |
| When do followers compare? | As they take entries, beside Raft's own round, so it adds no message delay. | Comparing after applying is simpler, but each lie would then restart two replicas and replay their logs. |
| Who agrees on whom to leave out? | Numbered turns, which three must wish for. | A turn chosen by the clock needs right clocks just when a replica may be lying about everything else. Each replica's own guess, as before, needed a suspect, a count of attempts and a back-off, and still had no bound. |
| What becomes of a write-ahead log of version 1? | Only its term is kept. | Its batches have no certificates for their blobs. Honouring them would let a liar send that form too, and dropping them would part replicas that had already applied them. No receipt rests on that log. |

The allowances for terms, the suspect, the back-off, the notary's comparison of signed steps, and four special cases of the exchange are gone.

## What the simulation found

Its liar changes any field of any true message, and sends nine kinds of forgery that fit what its victim last reported. Its lying witness shows any head or size, or says nothing.

| what went wrong | what was done |
| --- | --- |
| A heartbeat's answer with the flag of a hand-over made the Raft library panic. That was possible at 5cb1a39 too. | Only a vote request may have that flag. |
| The liar raised one replica's term each time that it rejoined, and so kept it out. | A replica backs a new term only while most others have no leader either. |
| Two replicas each applied a different batch alone, and every restart waited for them to agree. | An exchange may pass over one that is alone on its branch. |
| Three replicas went on while the fourth honest one was being left out, which split the log with no partition. | A replica that is left out still counts against going on with three, unless it is barred or its branch cannot stand. |
| The only holder of the longest log had dropped its entries, and nobody could confirm its snapshot. | Entries are kept until they stand, a replica confirms only what it has stored, and a restart prefers the log that most can follow. |
| The first automatic end of a split let both holders drop the losing branch. The liar then had the witnesses cosign it, so it stood and no replica held it. | One holder keeps it until the winner stands. `--resolve-split` has the same window, and the runbook now says how to put the branch back. |
| Reordered reports called forth four more each, without end. | A replica sends at most six in one tick. |

## Why `--resolve-split` stays

Voting must go on with two replicas down, so three must be able to apply and sign. A pair cannot tell two crashed peers from two that it cannot hear. If the network parts
the honest replicas into pairs, a liar that reaches both can therefore have two logs signed. Afterwards the four see two against two and a silent fifth. That looks the same as an honest fifth, one liar among
the four, and a branch that has stood with four signatures. The witnesses cannot decide it either, once they are split three against three or four.

Two designs would close this, and neither was built. With only three in agreement, a replica could sign provisionally until five witnesses have cosigned, and then sign again. That triples the rounds
for a receipt while two replicas are down, and a replica must then store which of its log it has really signed. Or witnesses could grant one trio at a time, which needs a new request and lasting state in every mixer.

## The runs

**Simulation.** Seeds 1,000,001 to 1,100,000 ran once each at 5df93c0, with five replicas, seven witnesses, and one liar of each kind. Each has 20 s of crashes, pauses and partitions under the lies,
and the liar then goes on lying while all else is healed. No seed forked the log, lost a receipt or barred an honest replica. In 99,972 of them three honest replicas gave receipts within 30 s.

The other 28 needed the operators, which misses the aim of none. In 27 an honest replica had applied a batch while it could not hear two others, and `--resolve-split` ended the split. In seed 1021331 two replicas were each
alone on a branch, and the liar, which was not barred, kept the rest from going on as three. The test reports that seed as a failure. Letting three go on there would bring back the split in the table's fourth row.

**Random schedules.** Two sets of 50 ran, each schedule once. Of seeds 1000 to 1049 at e6da7e8, 49 passed: in 1037 a cheating mixer went unnamed, which has since been fixed. Of seeds 2000 to 2049 at 734d5d6, 49 passed.
Seed 2027 hung in the rehearsal itself: `host.awaitStop` never returned while a snapshot was taken for a rollback, and it held the node's lock. Three repeats passed. The likely cause is that a mixer's wrapper was started through `hustings`, which replaced itself with `hustings-lab`, and Linux drops a group stop that meets an `execve`. The wrappers now start directly. That cause was not reproduced.

**The wait.** Five separate 8-core machines each ran a replica and a share of the other roles, and one also ran the generator. Each run was 30 s at 3,000 voters a second. The old program is 5cb1a39, and the two took turns.
The new one also holds this release's other changes up to then.

| p99 wait, ms | old | new |
| --- | --- | --- |
| near | 332, 344, 285, 267, 350 | 416, 349, 266, 266, 281 |
| distant | 809, 863, 870 | 807, 834, 835 |

The difference is within the noise. What signed holding adds to close-to-verified was not measured: the signature travels in a reply that was already awaited.

**Lies under that load**, one run each. Every voter got a receipt.

| fault | p99 near, ms | p99 distant, ms |
| --- | --- | --- |
| `lie` | 441 | 923 |
| `forge`, as a follower | 260 | 844 |
| `forge`, as the leader | 379 | not run |

With a forger among the followers and the leader killed, there were no receipts for 21 s, and the longest wait was 40 s while the backlog cleared.

**Planted bugs.** All 53 are caught, 43 of them by a named scenario. `make planted` took 3 minutes on 8 cores of a busy machine.

## A liar that spoils elections

The runs above had a forger only beside a healthy leader. The independent check then saw stalls of 13 s and more, and a forger beside a killed leader stopped receipts until that leader came back.

The time went on elections. With no leader, a replica backs any term up to 1,024 above its own, on one peer's word. The forger began a term each time that a report reached it, or won one with a false log. Each new term
also doubled the honest replicas' timers, to 6.4 s. Only the turns ended that, at 3 s each, in an order that took no notice of what had happened. With a replica down no turn can leave the liar out, so nothing ended it.

| tried | outcome |
| --- | --- |
| A budget of two terms for every peer, until the board works | Worse at the tail. The liar raises one honest replica, whose answers then use up its own budget with the others, until nobody may stand. |
| One suspect, the peer with the highest count | Chosen. Whoever is suspected, a majority is left to vote. |
| Suspecting at a count of 3, and counting a leader's silences | Under random partitions, 16% fewer entries stood, because honest leaders were suspected. |
| Dropping only the suspect's votes, and still following it | A forger that had won a term came and went as leader for 2 s and more. |
| Exempting any term below one that another has reached | One honest replica in a far term let the liar raise the rest unnoticed. |
| Leaving Raft after 2 s without a leader if any peer says that it waits | This older rule is deleted. It let a liar draw three working replicas into an exchange that needed the liar, and the turns cover its purpose. |

The table gives the longest pause of each simulated run, over 100 seeds before and 300 after. The forger follows each of its reports with every kind of forgery, as in a rehearsal.

| seconds | median before | worst before | median after | worst after |
| --- | --- | --- | --- | --- |
| The leader forges, with two witnesses down | 0.13 | 20.5 | 0.09 | 2.4 |
| A follower forges, and the leader is killed | over 23 | the whole run | 0.11 | 0.35 |
| A follower forges, and all restart | 10.5 | 21.5 | 0.39 | 4.5 |

In rehearsals on one busy machine, at 200 voters a second on the small groups, the longest wait in the first case was 0.6 and 12.2 s before, and 0.4, 0.8 and 0.6 s after. In the second it was 22.1 and 21.9 s before, and 0.6, 0.9 and 0.9 s after.
The price is a wrong guess now and then. In random runs with no liar, 1% fewer entries stood, and there were 7% more new epochs.

A liar that stays under the threshold still has only the turns against it, so the promise remains 30 s. With another replica down, a leader that withholds its signatures also paused receipts for up to 6 s at a time, by always
reaching the witnesses first. That was left, since a liar beside a dead replica can always stop the board.

**Suspects in a ring.** The 30 s rest on the liar's own turn always working. But a liar can raise one honest replica's term, whose answers then count against it with the next. Four honest replicas that each suspect the next can elect nobody,
even without the liar. This was found by reading, and no simulated liar has done it. A turn that leaves a replica out now clears the counts. Over 1,500 seeds with a liar, 352,205 entries then stood, against 352,665 before.

**Two forgers** are each other's second opinion, so they depose any leader and bar honest replicas. Five replicas that go on with three cannot tolerate that. They also raised the turn's number to its limit, after which
a replica's reports could not be read, and both rehearsals before the change never resumed. Such numbers are now ignored. The three rehearsals after it finished, with longest waits of 25, 27 and 50 s for 20 s of forging. In the simulation, two forgers can still use up the terms.

**Lone branches.** Seed 1021331 came from the rule that three may apply a batch if another has no leader. Two replicas that had only just lost theirs went on to elect one with the liar's vote, and dropped the batch. A replica now counts as standing aside only after 1 s, like a silent one.
In 1,500 seeds with a liar, that cut the logs set aside from 152 to 26. It cannot reach none, for the same reason that `--resolve-split` stays.

Seeds 1,000,001 to 1,034,000 then ran with a liar, and 1 to 10,000 in the usual mix. None forked the log, lost a receipt or barred an honest replica. Eight of the first set needed `--resolve-split`, each after a replica had applied a batch
without hearing two others. That is about the same rate as before. Seed 1007222 found an older fault: a leader that a later one contradicted sent a proposal to itself, which stops a real replica. That is fixed.

**The even split that failed once** had a fault in its test. It swapped an entry in what every replica sent, so the next, honest leader became a second liar unless the test ended the swap within about 30 ms. With a pause there, a replica accused that leader too.
The failure itself was not reproduced, and replicas that are deaf for a second under load could also explain it. Only the liar swaps now.

## Three tests that had been loosened

| commit | verdict |
| --- | --- |
| 03b2590 | It let the test of a mail quota blame any one member. The test now demands that just the mail in hand is put off, and that none fails. |
| f0bd07b | Waiting for a follower to apply the first entry only sets the scene, and stays. The sleep before the officer's stop hid a real fault: an outage that had just begun did not put off the close. The stop now waits for fresh answers, and the sleep is gone. |
| 7231bdc | Five replicas in place of three leave the assertion as it was. Keeping the witnesses down at the start left four replicas that begin an election untested, and a new test covers that. |

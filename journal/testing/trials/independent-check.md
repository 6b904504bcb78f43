# An independent check of the promises

**A language model made each check, not a person.** The check of the third release comes first, and [that of the second](#the-second-release) follows.

## The third release

Two models made this check, one after the other, and neither wrote any of the system. Their verdicts do not rest on the rehearsal's history check.
No judged run lost a saved ballot, showed a fork, gave a wrong count or named an honest party.

**The final run, on 4344ba0, broke no promise at 3,000 new devices a second throughout.** It had replicas of 8 cores, and its total outages came at the end of the poll.
No run at that rate has worked off a long outage in the middle of a poll. Four were cut short by their own generators.

### The recorder and the judge

Both were written from the specification, import nothing of Hustings, and are not in the repository.

The rehearsal supplied most faults and the new devices, with a TLS connection of their own to each node. Partitions, power cuts and a slow disk came from outside it. Beside the devices, the recorder ran 60 or 100 voters a second with its own cryptography,
and kept every request and answer as raw bytes. A quarter voted normally. The others asked every node at once, sent rival claims or ballots, came back later, cast after the deadline, or tried a wrong code, a wrong class, a borrowed signature or a copied ciphertext.
Its readers followed each replica's checkpoint, newest entries, status and result, each issuer's checkpoint, and each mixer's checkpoint, head and releases.

The judge rebuilds the Merkle tree, and checks the signatures of checkpoints and entries, each raw receipt, each claim's and ballot's proof, and each credential. It follows every box's seven links from its own digest of the ballots,
checks the proofs of decryption, and compares the plaintexts with the votes that were meant. It counts those votes itself, and compares every stage with the published result.

From the fifth run on, it does three more things.

- **It checks every proof of shuffle,** alone and in pairs. The specification was enough for that: the code accepted a rehearsal's honest proofs at the first try, and rejected its cheat. It then gave the expected verdict on all 41 proofs in the vectors.
- **It follows a change to the roll.** During the poll, 40 members are added, 40 struck and 80 given a new code, and another 80 changes have only one registrar's agreement. All those members then try to vote.
- **It reads the faults from logs that a power cut leaves alone,** and excuses a false checkpoint only from a replica that was then under orders to lie.

A good recording was spoiled in 50 ways, eight of them in a shuffle's lists, statement or proof, and the judge reported each under the right promise. The tools were themselves wrong three times. The recorder dropped voters who were still at work when the run ended,
and the judge rounded a class's last slot the other way. In a run that was cut short, it also took entries that came after the record had been copied for a fork.

### Runs

Each workload has four or five contests, four or five weighted classes, uneven choices of node, and a poll that closes by the clock. The virtual machines shared busy hosts, and their traffic went through tunnels that use their own cores.
So one run's waits say little about another's. Issuers and intake nodes had 4 cores, unless the text says otherwise.

| run | commit | machines, and a replica's cores | new devices | outcome |
| --- | --- | --- | --- | --- |
| 1 | 5064856 | 22, and 4 | 447,500, at about 3,000 a second | Power cuts and 17 other faults. The generators ran out of files at the deadline. The part before that broke no promise. |
| 2 | 9ec6840 | 22, and 4 | 163,500, at 2,600 a second | 165,775 ballots were counted, and no promise was broken. |
| 3 | 35fb891 | 26, and 8 | 91,542, at 3,000 a second | A forging leader stalled the log for 13 s, and the generators ran out of files. The part before that broke no promise. |
| 4 | 35fb891 | 26, and 8 | 380,300, mostly at 3,000 a second, but at 700 around the forging | 30 faults and five power cuts. 384,781 ballots were counted, and no promise was broken. |
| 5 | 48faf97 | 43, and 4 | 136,323, at 3,000 a second | Generators of 2 cores were saturated from the start, and gave up after about 45 s. A forging leader stalled the log for 16 s. The part that was judged broke no promise. |
| 6 | 48faf97 | 43, and 4 | 180,000, at 1,200 a second | 23 faults, three partitions and four power cuts. 188,271 ballots were counted, and no promise was broken. A forging leader stalled the log for 12.5 s, and the longest wait was 24 s. |
| 7 | 4344ba0 | 41, and 8 | 266,385, at 3,000 a second | After 57 s, a partition left no side a quorum and stopped receipts for about 8 s. One generator ran out of files. The record could not be copied, so this run was not judged. |
| **8, the final run** | **4344ba0** | 41, and 8 | 450,000, at 3,000 a second | 449,172 ballots were counted, and no promise was broken. |
| 9 | 4344ba0 | 40, and 4 | 450,000, at 3,000 a second | It was stopped after the deadline, when the time for the machines ran out. The poll broke no promise, and there was no close or mix. |

In runs 5 and 6, two issuers had only 2 cores. In runs 8 and 9, one intake node had 3, and in runs 7 to 9 two mixers shared a machine. Run 9's issuers had 8 cores.

**The final run is run 7 with a new seed and its outages moved.** Only 20 of the 29 generators that were wanted could be had. In run 7 they, and the issuers, were still saturated 12 s after receipts resumed, and the waits were growing.
So the faults that stop all voting were put in the poll's last 13 s and just after, where no new devices follow them. The partition in mid-poll left one side a quorum, and two intake nodes lost power in mid-poll. The rate did not change.

| seconds into the poll of 150 | faults in the final run |
| --- | --- |
| 6 to 40 | The leader forged, while two mixers were down and an issuer was flooded for 10 s. |
| 44 to 54 | One issuer was wiped and one killed, an intake node was flooded, a replica's disk was slowed, and the roll changed. |
| 57 and 76, for 6 s each | Two replicas, an issuer, an intake node and two mixers were cut off together. Then a like group was cut off one way. |
| 92 to 130 | The leader lied while a replica was flooded. Two intake nodes lost power, a replica was wiped, and an intake node and an issuer were slowed. |
| 137 to 158 | All replicas lost power, and two were killed 7 s later. A partition left no side a quorum across the deadline. Then four issuers lost power. |
| in the mix | One mixer cheated in a shuffle and one in a decryption. Others withheld, or were killed, wiped, narrowed or slowed. A replica was flooded, and the leader censored. Four mixers lost power, a partition divided mixers and replicas, and all replicas lost power. |

| a device's wait, in seconds | run 8 | run 9 |
| --- | --- | --- |
| median, p99 and longest of all | 0.26, 19.7 and 28.6 | 0.66, 35.7 and 44.8 |
| the worst p99 of those who came in any 5 s before the outages | 3.7 | 4.5 |
| the longest time for which the log stood still in the poll | 7.0 | 20.5 |

Between 2,863 and 3,107 devices arrived in each second. In both runs, every eligible device with a valid ballot got a receipt, and the forger never stopped the log for as long as 1.5 s. Only replicas that lied or forged were barred.
In run 9 the replicas were two thirds to nine tenths busy without a fault, and three of the outages ran together.

In the final run the judge checked 19,417 raw receipts, 30,275 checkpoints and 54 proofs of shuffle, of which only the cheat's failed. Only the two cheats were named. The last call came 50 s after the deadline, since an outage holds the poll open while ballots keep coming.
The result came 150 s after the close, but a mixer withheld for 126 s of that, by the sixth finding below.

The rehearsal's own history check fails these runs. It does not know the recorder's voters, or a liar whose machine later lost power. In run 9 it also blamed receipts that were newer than its copy of the log, and the judge found all of them on the exported record.

Small runs on one busy machine drew crashes, wipes, lies and mixers' faults at random. The first 17 all gave the true count, but in four of them devices that came before the deadline were refused as late. Another 22, made while the last changes landed, broke no promise.
Nor did five in which a replica forged for 38 s while two mixers were down.

### Findings

1. **There is little room to work off a backlog at 3,000 new devices a second.** In run 1, the median wait stayed near 5 s for two minutes with replicas of 4 cores. Their cost has since fallen a little, and run 9 held the rate.
   In run 7, issuers of 4 cores were over 90% busy after one outage, but so were the generators, so the limit is not known. This is not fixed.
2. **An overloaded replica made every issuer and intake node report that it was unwell,** though they were serving. a7761af fixed that.
3. **A member could miss the deadline when two hosts were down,** since that was no outage. d16a298 puts off the last call. Four devices in a small run had loaded the page in time and were still late. 7d226fe fixed a cause that fits them, a claim held at an issuer.
4. **A forging leader stalled the log for 12 to 16 s,** in three runs. aab6cba fixed that.
5. **A mixer said that the board had lost entries or forked,** when one replica lagged and the others were restarting. 205c406 fixed that.
6. **The rehearsal's `withhold` does not end if its machine loses power,** because the file that orders it survives. The file was deleted by hand in the final run. This touches no real node. It was fixed after that run, in `hustings-lab` alone, so the program that the nodes run is still the one that was checked.

**One promise became narrower.** Recovery from a liar within 30 s assumed that the honest replicas were not cut into two pairs. Since aab6cba it assumes that no two of them were cut off, or had no leader, for a second.
A liar can itself leave them without a leader. The judge allows no such excuse, and no run needed it.

### Changed tests

Every removed or changed line of the Go and TypeScript tests from 5cb1a39 to d1562a2 was read, but for lines that only moved. Most changes follow a new name or rule. Up to 35fb891, these were less strict:

- **`TestCascade` had shrunk from seven mixers to three,** and failed at its old size. The relay was fixed, and the test has its old size and limits again, on small chunks as before.
- **The simulation gave every liar 30 s in place of 25, and let it keep one replica out.** The old demand is back for liars that forge nothing, and held in 4,000 seeds. Forgers are new, and have the promise's limit.
- **Three seeds that once halted were dropped.** They still pass, but the simulation now draws other schedules from them, so they were not restored. Ten planted bugs were renamed, or went with the code that they changed.
- **The gate's test waits 5 s for good health in place of 1 s,** because a node now stays unwell for 3 s after it turns someone away. That was left.

Since then, two ask for less, and both were left:

- **`mishaps.test.ts` waits until the issuers have a withdrawal before it expects the review to show it.** The review now asks an issuer in place of a replica. The page still asks a replica at the cast.
- **The simulation no longer runs under the race detector.** Each of its runs has one goroutine, and it still runs with the other tests.

These are as strict as before:

| change | why |
| --- | --- |
| The tests of a full disk run in a process of their own. | They have the same limits and assertions, and fail unless that process reports a pass. |
| In the test of an even split, only the liar swaps entries. | The lie now lasts to the end, and nobody else may be barred. |
| The simulation does not demand that no honest replica is barred if two replicas lie. | It still does with one. No earlier test had two. |
| Six planted bugs have new seeds that catch them, and others follow the new source. | None was removed. |
| A peer stands aside a second later, and the timetable's tests supply the times of probes. | Both follow new rules, which have tests of their own. |
| `FuzzSavedLog` moved, and `FuzzParseMessage` replaced `FuzzReadFrame`. | The first now spoils a real log. The second's old format is gone. |
| The custodians' vectors were made again, under a renamed test. | Both old cases keep their verdicts, and there are four more. |
| A browser test may find its page gone as it leaves it. | Only two errors with that meaning are allowed, and the later steps are unchanged. |

### What it does not show

- No run at the full rate has recovered from a long outage in mid-poll, or has gone from the opening to the result with 4 cores on every replica, issuer and intake node.
- In the final run, no ballot came after the close, and no pair was in a chain, since the first mixer was moved. Run 6 had 732 refusals of late ballots and ten pairs, and a small run on 4344ba0 had both.
- The rehearsal's devices record a receipt's index, size and root, and not its signatures. No voter used a browser.
- No issuer, intake node or witness lied. There was no custodian, split for the operators, or motion with a quorum.
- Of secrecy, it checks only that the order changed, that one list was decrypted, and that no shuffle had two versions.

## The second release

**A language model made this check, not a person.** It wrote none of the system before the check, and did not read the rehearsal's history
check. That check shares the system's parsers, Merkle tree and counter, so one mistake there could hide itself. This one
asks whether the [promises](../../../docs/promises.md) hold when judged by other code. No run lost a ballot or gave a wrong answer. The check found
five faults, all of which could stop or mislead a party, and it fixed them.

### The promises, and how each was checked

| promise | how |
| --- | --- |
| A saved ballot is in the mix input exactly once. A ballot counts exactly when it is ordered before the close. A device says "saved" only with a good receipt. | judged |
| A credential has one ballot, a member has one credential, a retry gets the same answer, and a rival is refused with proof. | judged |
| Nobody can copy a ballot. Only members on the roll vote, in their own contests and at their own weight. No class has more ballots than claims. | judged |
| After the approval, adding or striking a member takes every registrar and the officer. | judged |
| The poll does not close early, and stays open after an outage. Two wrong clocks change nothing. | judged |
| All readers see one log, and no replica steps back. A lying leader's second log never stands, and a witness cosigns one branch. | judged |
| No invalid entry is signed. A result comes only after a whole chain, and is the count of the saved votes, lots included. | judged, but for the proofs of shuffle and decryption |
| A mixer releases one version of each shuffle and proof, and one list is decrypted. The plaintexts are not in the log's order. | judged |
| Voting goes on with two replicas, two issuers or all but one intake node down, without the mixers, under floods, and after a lie or censorship. Nodes with old or empty disks catch up. | judged |
| A cheating mixer is named. | `hustings verify` named each one, and no other |
| A fork can be proved, a split can be resolved, absurd terms are dropped, custodians can stand in, and `receipt_quorum` 4 tolerates two liars. | not run here; the code was read in part |
| No server can tell whose credential a ballot has. Lying issuers and intake nodes cannot stop a voter. The set-up server learns no key or slot. | code read |

### Method

The recorder and the judge were written for the occasion, and are not in the repository.

**Machines.** 24 virtual machines of 2 to 8 cores: one for each of the 5 replicas, 5 issuers, 3 intake nodes and 7 mixers, two for voters, one for floods,
and one for readers and the checker. `hustings rehearse` ran the nodes on production groups, with its lies, floods and 40 voters a second of its own.
Partitions and power cuts came from outside it.

**Voters** arrived at random, at 3,300 a second in waves of ±25%, until 6 s past a deadline that the clock kept. Every request and answer was kept as raw bytes.
Of them, 79% used the voter library. The rest used a client written from the specification, with other libraries' arithmetic.

| share | that client |
| --- | --- |
| 4% | votes normally |
| 3% | sends the same claim to all five issuers, and the same ballot to all three intake nodes |
| 3% | spreads three rival claims over the issuers at once, and casts with any credential that results |
| 3% | sends three rival ballots at once |
| 2% | returns up to a minute later, to look up, repeat and contradict both requests |
| 2.3% | holds its claim or ballot until around the deadline or the close |
| 1.4% | claims in another class, casts in another class with its own credential, adds a paper, or packs a contest too many |
| 2% | abandons, has a wrong code, is off the roll, borrows a signature, copies a ciphertext, or sends a point outside G1 |

During each poll, the registrars and the officer added 40 members, struck 20, reissued 20 codes and withdrew two candidates. Another 60 changes lacked one
party's agreement. All the members concerned then tried to vote.

**Readers** asked each replica for its checkpoint up to 50 times a second, and less often for its result and newest tiles. They asked each mixer for its
witnessed head, its checkpoint and what it had released, and each issuer for its checkpoint.

**The judge** imports nothing of Hustings. It has its own checkpoints, cosignatures, receipts, Merkle tree, roll, boxes, packing and counting rules, from the
specification alone. It checks every claim's and ballot's proof, and every credential's signature. It follows seven links by seven mixers from its own digest of each
box to the list that was decrypted, and compares the plaintexts with the votes that were cast. It counts those votes, and must get the digest in the result entry.
That digest agreed at the first try.

To show that the judge can fail, a good recording was spoiled in 30 ways, such as a dropped ballot, a ballot at another class's weight, a receipt with two signatures,
an early close and one changed vote. Each was reported under the right promise. The judge was itself wrong once: it wanted a receipt for clients that spent their
last 70 ms on bad claims. Such a client now arrives with its first good claim.

### Workloads

**The first** has a million members in four classes, of weights 1, 1, 7 and 310, and five boxes, one of them two elements wide. Its poll lasts 240 s.

- The leader was killed, paused, and made to censor twice. It lied while a replica, an issuer and an intake node were flooded.
- Two issuers and an intake node were down at once. Two replicas and two mixers were wiped or rolled back together. A replica and an intake node were destroyed.
- A 2–3 partition also divided the issuers, intake nodes and mixers, and a second one cut only one way.
- Power was cut on all five replicas, of which one came back 14 s late; on all seven mixers; and on all five issuers, from 5 s before the deadline for 16 s.
- In the mix, one mixer cheated in its shuffle and one in its decryption. Others were killed, wiped or lost power.

**The second** has 900,000 members in ten classes, with weights up to 1,000,000 for a class of 90, and eight boxes. Its poll lasts 200 s.

- The leader lied while two mixers were wiped and down, and was then killed. Later a leader censored.
- Two replicas and two mixers were down during three floods. Four issuers were killed within 3 s. An issuer and an intake node were destroyed.
- Power was cut on all replicas 3 s after two had lost their data. Two replicas' clocks were then put an hour ahead.
- All mixers and a replica were cut off from the rest. The replicas lost 2% of their packets for 15 s. A 2–2–1 partition spanned the deadline, and then all intake nodes lost power.
- In the mix, power was cut on all replicas and then on all mixers. One mixer cheated in two proofs, and others were killed, wiped or rolled back.

### Runs

| commit | workload | voters | ballots counted | receipts that needed witnesses | last call after the deadline | broken promises |
| --- | --- | --- | --- | --- | --- | --- |
| 1c99214 | first | | | | | stopped after 159 s by the fifth fault below, and not judged |
| "Start a replica whose list of barred replicas is damaged", before its test was added | first | 819,689 | 807,898 | 45,931 | 31 s | none |
| 2a426a0 | second | 690,191 | 679,266 | 65,223 | 51 s | none |
| 915dd2e | first, with new voters, and power cut on all replicas in the mix too | 820,635 | 807,814 | 54,320 | 31 s | none |
| **3f11b9d, the final run** | the same workload and faults as on 915dd2e | 819,134 | 806,678 | 62,650 | 31 s | none |

The other voters had no valid ballot, or came too late on purpose. The usual median wait was about 130 ms. Outside the outages across the deadline, the worst 5 s had a p99
of 4.9 s. Everyone who came during those outages got a receipt, after at most about 23 s at the p99.

The run was repeated because 3f11b9d changed the mixer, which now waits to see its attempt in the log before it posts the completion. Reading that change found
no fault. The wait begins only after the board's receipt for the attempt, so it ends once the mixer's view catches up, and it changes nothing that a mixer releases.
In the final run all 22 of the rehearsal's faults fired, and `hustings verify` named the two cheating mixers and no other.

The rehearsal's own history check reports a failure in this set-up, and did so in the final run. It does not know the recorder's voters or roll changes. It also missed 13 faults,
the lie among them, on nodes that later lost power. The verdicts above are the judge's, which reads the faults from each machine's log.

Two small runs on one machine also passed. The smaller had `receipt_quorum` 4, and its count needed lots.

### What it found

The first four came from reading the code and asking what one dishonest party could do. Each now has a test.

1. **One registrar could end a running poll for good.** Version 2 takes roll entries during the poll, and a blob may repeat one chunk. An entry of 98 million rows
   took 1 MiB to upload, and 3.4 GiB of a replica's memory within 6 s. The limit was ten times that, in every node and at every restart. After the approval, a list may now
   reach only twice the roll and 100,000 more. A rule against repeated chunks was the other option, but distinct rows only cost their author an upload.
2. **A registrar or a custodian could fill every replica's disk,** with chunks that no entry names. Each party now has an allowance.
3. **One replica could mislead the officer.** The officer's commands believed the replica that claimed the longest log. A liar could block every approval and amendment, or have
   `officer open` report a poll that it had not approved. Two replicas must now agree.
4. **One replica could change the reason for a refusal,** since any two refusals were believed and the second was passed on. The reasons must now be the same.
5. **An empty `liars.json` kept a replica from starting.** The first run rolled a replica back and cut its power before the copy was on disk. The replica now starts without the file.

These remain, and the promises now name them:

- A registrar can keep a member from voting, by withholding or reissuing a code. That follows from needing every registrar's code.
- A registrar or a mixer can wear the nodes out with many valid, signed entries. A lower limit would also stop an honest mixer that crashes often, or a registrar who must replace every code.
- A flood or a slow leader can hold the poll open until the officer ends it, since replicas cannot tell either from an outage.
- The officer can put off the result by extending the poll.

### Changed fault tests

A script listed the Go tests of the parties and protocols that had gone since the first release, or had lost a number or an assertion, and the fault tests among those were read.
None had lost an assertion on what is saved, signed or counted. These were not as strict as before:

- **A spoiled proof may now leave a mixer.** Its test became one that a second proof never does, in either order and across a restart, which is [what secrecy needs](../../mix/proof-masks.md).
  The promise now says that it assumes the key folder is kept.
- **The simulation demands less progress after a lie.** Its limit restarts when a split heals, and its operators may delete a witness's head when the witnesses are split three ways. With two or four
  mixers, resolving a split tolerates no bad one. These changes left its check for conflicting checkpoints alone.
- **The case of a short break had dropped out of `TestTimetable`.** It is back as `TestOnlyABreakOfMoreThanASecondIsAnOutage`.

The custodians' test with a withholding mixer now waits for digests in place of full decryptions. A second test covers those, so the two are as strict as the old one.
Three tests that now wait for a state before they act, and the limit on parallel tests under the race detector, changed no assertion.

### What it does not show

- The proofs of shuffle and decryption were checked by `hustings verify`, not again here. The plaintexts show that the mix changed nothing.
- No issuer, intake node or witness lied, and a leader lied only in the rehearsal's one way. No split needed the operators, and no custodian took part.
- The motions had no quorum or special majority. The second workload was not run again on the final commit.
- Readers sample, so they can miss what is wrong for under about 20 ms.
- Voters used plain HTTP and shared connections, and none used the web page.
- The power cuts were the virtual machines': unsynced writes were dropped, but no block was torn.

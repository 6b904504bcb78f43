# An independent check of the promises

**A language model made this check, not a person.** It wrote none of the system, and did not read the rehearsal's history
check. That check shares the system's parsers, Merkle tree and counter, so one mistake there could hide itself. This one
asks whether the [promises](../docs/promises.md) hold when judged by other code. No run broke one.

## Method

The recorder and the judge were written for the occasion, and are not in the repository.

**Machines.** 19 virtual machines of 8 cores: one for each replica, eight for the issuers and intake nodes, with a mixer on
seven of those, five for voters, and one for readers. Every node was the real command, on production groups.

**Voters** arrived at random, at 3,300 a second in waves of ±25%, for 150 s and then 8 s past the deadline. They used the voter
library, with every request and answer kept as raw bytes. They were spread over 1,000 clients, so that no client's window held them
back from a struggling board. Some requests also went past the library, to every node at once, and were never cancelled.

| share | the voter |
| --- | --- |
| 4% | sends the same claim to all five issuers, and the same ballot to all three intake nodes |
| 3% | spreads three rival claims over the issuers at once, and casts with any credential that results |
| 4% | sends three rival ballots to three intake nodes at once |
| 2% | returns up to 40 s later, perhaps after the close, to look up, repeat and contradict both requests |
| 5% | holds the ballot until between 1 s before the deadline and 13 s after it; a fifth of them with rivals |
| 2.8% | abandons, has a wrong code, is off the roll, borrows a signature, copies a ciphertext, or casts junk or a blank |

**Readers** asked each replica for its result and checkpoint about 50 times a second, and for its newest tiles and bundles less often.
They also asked each mixer what it had released.

**The judge** imports nothing of Hustings. It has its own checkpoints, receipts, Merkle tree, entries, packing and three counting
rules, from the specification alone, and they agreed with the system at the first try. It holds that:

- Every checkpoint, tile and receipt that anyone saw belongs to the one final log, and no replica stepped back.
- Each share and receipt went to the one logged claim or ballot. Each `taken` proves a different one. An issuer's shares never vary.
- Each logged claim and ballot is an eligible voter's valid request. No logged entry was refused, and no valid one, except as late.
- Each voter was told the truth: saved exactly if the log holds the ballot. The last call and the close were not early.
- Seven links by seven mixers lead from its own digest of the ballots to the one list that was decrypted. No attempt has two versions.
- The plaintexts, which it gets by subtracting the shares itself, are exactly the saved votes, in another order.
- Its own count of those votes has the result entry's digest, so every stage matches. No replica served a result early.
- No node ended by itself, and no log holds a voter's address.

To show that it can fail, a good recording was spoiled in 21 ways, such as a dropped ballot, a receipt for a rival, a fork, a
second shuffle and one changed vote. Each was reported under the right promise.

## Runs

All three runs on the cluster had these faults:

- The leader killed, paused, wiped, rolled back, and killed again between the last call and the close.
- Two issuers and an intake node down at once. A 2–3 split that also divided the issuers and intake nodes. One-way cuts.
- Two replicas cut off while a third was wiped. Power lost on all five replicas.
- Fourteen faults in the mix, fired by the mixers' own progress: kills, wipes, rollbacks, a pause, an absence longer than the mixers'
  deadline, and a machine restored from its backup without its sealing key. Then power lost on all seven, and a replica wiped.

The first also cut the power of every issuer and intake node during the poll. The second had ballots of two elements and 45 more kills
and pauses at random. It cut all the replicas' power four times: twice in 4 s just after two had lost their data, between the last
call and the close, and during the mix. The third came after the last change to the code, with the first's faults and as many
random ones as the second.

| commit | voters | claim and cast requests | ballots saved | after the last call | broken promises |
| --- | --- | --- | --- | --- | --- |
| "Split the shared style sheet, and drop an unused encoder" | 524,130 | 3.3 million | 468,464 | 5,606 | none |
| "Keep the time package out of the election's rules" | 524,729 | 3.1 million | 476,821 | 13,740 | none |
| "Note the two fuzz targets that ran for less than ten minutes" | 522,749 | 3.1 million | 467,243 | 5,530 | none |

The other voters had no valid ballot, or came too late on purpose. Four runs on one machine, at 100 voters a second and without
partitions or power cuts, also passed. One of them had receipts that need four replicas.

## What it showed besides

- **The board recovers without help.** After power was lost on all five, the log stood still for 2.7 to 3.6 s, of which 1 or 2 s were
  the cut itself. With two replicas cut off and a third wiped, it rightly stood still until the network healed, and then under 2 s more.
- **A backlog does not become a collapse.** The longest outage, 6.7 s, made the worst p99 wait about 9 s. Voters who arrived from
  about 2 s after it had a median of at most 0.4 s, against the usual 0.1 s.
- **After a power cut on every replica, mixers may read nothing for 15 s.** In the second run the first mixer saw the close 9 s late, and
  15 s after the cut. That is the timeout on a read: its waiting requests to all five had died without a word. After the cut in the
  mix, the mixers voted to move an honest one, since this election gave each only 15 s. It cost time and no promise.
  Parties and the checker now probe a quiet connection after 2 s, which a restarted machine answers with a reset. The third run had
  no power cut at that moment, so it does not show the cure.

## What it does not show

- The proofs of shuffle and decryption were checked by `hustings verify`, not again here. The plaintexts show that the mix changed
  nothing. The judge paired one credential in 499 itself, and it draws no lots, which no large run needed.
- Nobody lied: no cheating mixer, issuer or replica was run. The clocks agreed, and the roll did not change.
- Readers sample, so they can miss what is wrong for under about 20 ms.
- Voters used plain HTTP and shared connections, and none used the web page.
- The power cuts were the virtual machines': unsynced writes were dropped, but no block was torn.

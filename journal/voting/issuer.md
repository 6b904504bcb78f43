# An issuer that trusts no replica

## The problem

An issuer signed any claim that had a receipt, so three replicas could have credentials made for members who never asked. It
must now follow the log, in under 1 GiB at 6 million members, sign within 30 s of losing its disk, and add little to a voter's cost.

## What it checks, and when

| option | a start at 12 million entries | built |
| --- | --- | --- |
| Check every entry, as a mixer does | about 10 CPU minutes, by the mixers' 100 µs a voter | no |
| Check every claim's proof as it is read | about 100 CPU seconds, at 17 µs a claim, and five issuers would check what three sign | no |
| Apply the rules to each claim, keep a 10-byte keyed digest of it, and check its proof only when asked to sign | 14 to 18 CPU seconds | yes |

The last is as safe as the others. A signature needs a claim that holds under the slot's codes, and the digest only says that it is the slot's first.
A forged claim in the log can block a member, but so can a replica that drops the real one, and the checker fails that log.

On loopback, with 6 million synthetic claims and ballots, a start took 5.2 s on 8 cores and 7.6 s on 2, in 700 MiB. The roll's keys are
384 MB of that with two registrars, and each further registrar adds 192 MB. Ballots cannot be skipped: only the whole leaf shows that an entry is no claim.
So a start downloads 2.4 GB, which is 20 s at 1 Gbit/s.

While it keeps up, an issuer holds the right edge of the tree, so a step is one request for a bundle. The general reader needs about seven, in three rounds.
A new endpoint for ranges would be simpler still, but a new issuer must work with old replicas during an upgrade.

## Following one log is not enough

The plan was that each issuer signs the first claim of a slot in its own log. Three lying replicas can make three branches stand, though: one with each honest replica, and
one with the witnesses. They show these to issuers {1, 2}, {3, 4} and {5}. A colluder with two slots claims the requests A and B on the first, B and C on the second,
and C and A on the third. Every request then has three shares, and two slots have yielded three credentials.

| fix | why not |
| --- | --- |
| Issuers accept only checkpoints with witnesses | Voting would stop with the mixers. |
| Mask each share with a sharing of zero for its slot | A wrong share could no longer be traced to its issuer. |
| Issuers gossip their heads, and stop at a conflict | The attack is over before the gossip. |

What was built is that shares leave only in a threshold. The issuer whom the voter asks gathers the others', and each of them signs only what is first in its own
log. Two thresholds share an issuer, so a slot has one request at most. It also saves the voter two connections: see [the cost of a voter](cost-per-voter.md).
The messages are sealed under the box keys and sent to the public listener, so issuers need no new address.

A restart could still move an issuer to another branch. So it stores its head, and asks the others for theirs when it starts. At first it stored the head once a second, which left
the last second open. Now the follower syncs each checkpoint that it has read, and a claim counts as first only once a stored checkpoint covers it. One sync serves all the claims of a checkpoint.

Each way was rehearsed three times, in turn with the old code, on one shared machine of 32 cores. Each cell gives the old code, then the new. Processor time is that of all five issuers.

| how the head is written | voters a second | processor time, s | p99 wait, ms |
| --- | --- | --- | --- |
| a new file and a rename, on a busy machine; rejected | 300 | 17.3, 18.1, 19.1; 21.7, 24.9, 23.6 | 236, 168, 168; 205, 171, 160 |
| in place, in two halves of one file; kept | 300 | 19.8, 20.4, 19.3; 21.4, 21.4, 21.3 | 113, 117, 116; 119, 118, 119 |
| the same | 1,500 | 23.2, 24.9, 22.1; 23.7, 23.7, 24.0 | 143, 141, 141; 142, 144, 145 |

That is 8% more processor time in a quiet poll, 2% in a busy one, and about 2 ms. A sync took 0.14 ms on that disk. A slower disk adds one or two syncs to the wait of that issuer's voters, and an issuer
that cannot write signs nothing. The figures in [performance](../testing/trials/figures-before-the-seventh-release.md) were measured before this change.

A first version ended the process when it saw a fork. The test of a wiped issuer showed why that is wrong: the issuers on the first branch had
gone, so nobody showed it that branch. Now they stay up, refuse to sign, and keep serving their heads.

## A restart that does not read the log again

When all five issuers restarted at 6 million members, nobody could vote for over 50 s at 1 Gbit/s, and for 237 s at 200 Mbit/s. Each downloaded the roll and the whole log, though it had read both before.

| option | on disk at 6 million | why not |
| --- | --- | --- |
| Keep the log's tiles, and check them against the head as a download is checked | 2.6 GB | It hashes 12 million entries at each start, most of them ballots that an issuer has no use for. |
| Write the state machine's memory out now and then | 0.5 GB, written whole each time | Every field of the state would need a stored form, and a new field that was forgotten would change a rule without notice. |
| Append the parties' entries and a digest of each claim, and keep the roll's chunks (built) | 0.5 GB, written once | |

The saved items go through the same state machine as the log did. The log's own hashes cannot vouch for them, since the ballots are left out. So an HMAC under a secret of the issuer's seals them, together with the
checkpoint that they reach. The digests' salt now comes from the key too, where it was drawn at each start.

No rule rests on the copy. The checkpoint in the key folder and the other issuers' heads must still extend it, so an old copy only costs time. The file is therefore never synced while the issuer runs.
The runbook frees an issuer from a lost branch by deleting its head, and a saved log would have kept it there. So an issuer uses no more of the file than its stored head covers.

# A slow replica set everyone's pace

Beside a replica that ran for 20 ms in every 200, the median wait was four to seven times the healthy one. Beside a dead one it was at most 1.5 times. So the aim was to treat a slow replica as a dead one.
**That is done, and gives 1.2 to 1.5 times. The wait between distant sites is only 6% shorter, and its goal of 1.1 s is missed.**

## Three causes

1. The strict quorum needs all five replicas until the mixers are called, and they were called after 100 ms and three lags. But the lag is the time that a quorum takes, and that quorum had the slow replica in it. So its slowness raised the very timer that should have caught it.
2. It was never silent for 250 ms, so it led every fifth view.
3. Clients left their home only after it lost a race, and went back two seconds later.

Each replica now compares the others with the quickest majority, in the time to sync a view. Being late in over a fifth of the views makes a replica slow. The outlook carries that verdict to the clients, who believe most replicas and no single one.
An issuer likewise asks another last for its shares if that has lately taken over twice as long as the two that it needs.

These are median waits in seconds, at ten new devices a second, with all 20 nodes and the voters on four cores of a busy machine. The two builds ran in turn, twice each. The new one also has [one author](one-author-a-round.md).

| | 6a4adab5 | now |
| --- | --- | --- |
| all well | 0.08, 0.10 | 0.14, 0.08 |
| one replica runs 20 ms in 200 | 0.55, 0.40 | 0.17, 0.11 |
| one replica is dead | 0.12, 0.11 | 0.12, 0.10 |
| sites and voters 80 ms apart | 1.62, 1.59 | 1.56, 1.58, and 1.50 with the beat mended as below |

This change alone, in an earlier run, took the second row from 0.31 to 0.12 s, beside 0.08 s. Its price is the mixers' votes, which are 0.5 cores more for as long as the replica is slow.
The issuers' choice was timed only in a unit test. The p99 after a leader's death was not measured at 10,000 a second.

**A wrong guess.** I expected the nearest replica to save 80 ms between distant sites, and saw 40. Answers there are uneven by a whole view, and clients took that for a shortage of cores, and lengthened their beat. They now allow for four round trips first.

## What needed care

**A liar can make honest leaders seem slow.** Take two pairs of honest replicas far apart, and a liar who claims every view at once. Each pair and the liar are then a quick majority, which gives up the other pair's views. Only the liar leads, and it commits empty blocks, so no view ever seems to fail.
Nobody is therefore passed over while a batch has waited for five views. I found that by reasoning, and no seed did.

**A view can get both certificates.** If a slow leader proposes just as the timeouts gather, some members lock on its block, while the next leader builds on the one before. That would cost half a second. So a replica that expects the timeouts holds its first vote back for 100 ms.

Nothing changes on the wire between replicas, and only votes are withheld, so the model of the votes stands as it was.

## Rejected

| option | why not |
| --- | --- |
| Always call the mixers | They cost 0.8 cores at ten voters a second, and fill a narrow link. |
| Choose leaders by reputation | The leader of a view would depend on the history, which a replica that rejoins lacks. |
| Let clients time the replicas by trying them | A voter pays for each try. The replicas already time one another in every view. |

## The round trips of a vote

With sites and voters 80 ms apart, a message takes 40 ms.

| step | messages | needed? |
| --- | --- | --- |
| The device's two new connections, with TCP and TLS | 8 | Yes. One connection for both sides would link the claim to the ballot. |
| Its turn, its claim and its ballot | 6 | Yes. |
| Its keys, on a third connection | 6 | Only for a program that asks one issuer for the keys and another for its turn, as the measuring client does. |
| Each of two entries: the batch, the proposal, two votes and the checkpoint | 10 | Yes, in this protocol. |
| Each waits for the view under way | 3 | A proposal on the first certificate would make that 2. |
| The other issuers' shares | 2 | Asking them before the commit would make that 1. |
| The intake node's way to a replica at another site | 2 | No. It now measures its round trips, and takes the nearest. |

The rows that are needed come to 29 messages, or 1.16 s, before any work. So 1.1 s takes another protocol: a checkpoint signed with the second vote, which names no view and so would be unsafe, or a transport with a shorter handshake.
I did not build the two savings of one message. Each changes a rule that safety rests on, for 3% of the wait.

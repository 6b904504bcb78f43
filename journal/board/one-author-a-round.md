# One author for each round

Each client sent to its own replica. So a round had five batches, and each replica made two checks, of its own batch and of the others'. A check costs about 6 ms before its first entry.
Now all clients send to one replica, and move on to the next every 2 s. The author checks the batch and the others check it once. **The replicas' time falls by 13%, and that of all nodes by 3%. The goal of half is far off.**

The figures are from 32 cores with AVX2, with a new device for each voter. Each cell has two runs before, and then two after. In a third run of each build the host took over 100 s from the machine, and both collapsed at 2,000 a second. The newer build also had the rest and the passing over of slow replicas.

| voters a second | replicas' cores | all nodes' cores | median wait, ms |
| --- | --- | --- | --- |
| 20 | 1.61, 1.60; 1.84, 1.77 | 2.49, 2.44; 2.79, 2.69 | 105, 109; 90, 83 |
| 200 | 2.13, 2.17; 2.00, 1.94 | 4.85, 4.99; 4.85, 4.76 | 122, 124; 125, 126 |
| 1,000 | 2.99, 3.06; 2.60, 2.62 | 10.07, 10.42; 9.89, 10.00 | 184, 184; 190, 192 |
| 2,000 | 4.71, 5.02; 4.15, 4.36 | 16.77, 17.66; 16.64, 16.93 | 199, 250; 452, 245 |

At 2,000 a second the author's check of the whole round comes before the others' check of it, and the wait grew. So from there on, clients keep to their homes as before.

The first row is the other half of this change. An entry on a quiet board no longer lingers, and no longer waits for the pace of proposals or for batches that will not come. That buys a fifth of the wait with a tenth more processor time.

## The limit

At 1,000 a second the issuers take 4.5 cores and the intake nodes 1.7, mostly for handshakes, HTTP and signing. The replicas are a quarter of the whole. Rounds that cost nothing would not halve it.

## Not built

| option | why not |
| --- | --- |
| The author sends its batch unchecked | With one author, each replica already checks each entry once, so this saves time on the path and no work. It needs a new rule for forged entries, a bound on them, and a protocol version. As it is, a false batch is still void as a whole, and nodes of release 6 take part unchanged. |
| The author announces the beat | Clients already work it out from the log's growth and their answers. With one author, differing beats only change the size of its batches. A liar would gain a new lever. |
| One stream for each client | The review put it at 5% to 8%. I did not measure it. |

A lying author gains nothing new. It can refuse or delay what it is sent, as a client's home could, and the client then asks another replica. More clients meet it at once, for a fifth of the time.

## A longer beat on a busy board

From 2,000 voters a second the beat is 20 ms, however slow the answers. "Lengthen a busy board's beat while its answers are slow" let it grow to 200 ms there too, and "Keep a busy board's short beat, since a longer one served no more" took that out.
Each cell is one run on 32 cores, with the replicas' cores and the median wait. The host was busy during the first row.

| load | as it is | a longer beat | that, with one author |
| --- | --- | --- | --- |
| 2,500 new devices a second | 4.1, 935 ms | 3.1, 1,520 ms | 2.6, 1,338 ms |
| 3,000 a second on shared connections | 6.3, 131 ms | 6.0, 135 ms | 4.0, 260 ms |
| 8,000 a second on shared connections, which none of them held | 5.1, 3.7 s | 4.9, 3.6 s | 4.2, 3.6 s |

The replicas save a core or two, but on a full machine the issuers and the generated devices take 18, so no rate was held that had not been held before.

## Many constituencies

With 1,500 classes, a profile at 400 voters a second on four cores put about 15% of three replicas' time into work for each class of a batch: a Miller loop, and weighing and clearing that class's hashes.
A batch has almost as many classes as ballots, so none of that is shared. One key for each class makes the loop unavoidable, and I changed nothing.

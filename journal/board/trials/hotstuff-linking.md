# What linking HotStuff-2 found

[The agreement](../hotstuff.md) was built and checked apart from the program. Commit bdca5be6 put it in, and deleted Raft, the notary, pledges, detours and `--resolve-split`.
A plain election ran at the first try. Nearly every fault below was something that the old board had promised and the design had not mentioned, and an old test showed it.

## What the old tests showed

| test | what was lost | remedy |
| --- | --- | --- |
| `TestReleasedPollsCustodiansStandIn` | With three mixers a checkpoint needs all three, so after a restart or an upgrade the board waited for the very mixer that was lost. | All but one then do for the guard against lost disks, as in the fourth release. A log that has its result needs none. Hearings and quorums are unchanged. |
| `TestAClubRebuildsALogThatIsLostOrDamaged` | Raft's own log had been a club's second copy. Batches are now dropped once they are applied. | A lone replica keeps `log.spare`. That costs it one more sync for each checkpoint. |
| `TestLoneReplicaThatLostSavedBallotsStops` | With its log and its votes both cut, a lone replica of version 1 went on from 32 entries of 33. | It stops if it would serve less than its log's header shows. The plan had been to delete that check. |
| `TestEachEntryIsCheckedOnce` | A copy of an entry in another replica's batch was to be checked again. Clients send copies just when the board is slow. | The ledger remembers what it has proved since the last party's entry. The verdicts are the same. |

One test had passed by a fault of the fourth release. A lone replica surveyed its mixers before it knew the phase, and so never waited for them, though the documents said that it did. Now it waits.

The plan also missed that a restarting issuer reads the mixers' heads, so `GET /witness/state` gives those. And `Member.Show` passes over a checkpoint that is no longer than one it knows,
so the replica itself compares a club's anchor and the issuers' checkpoints with its log.

`--accept-risk` still ends the wait for mixers and issuers, but each is first asked once. `--new-epoch` gives up batches that were ordered and lost. It acts only after the replica
has been lost for 3 s, needs a consent of its own, and is dropped when the epoch begins, so a flag that is left on does nothing.

## Upgrades

`cmd/hustings/testdata/released/upgrade.sh` has a released program hold a poll of five replicas and seven mixers, and kills it in the set-up, among 25 voters, in the grace period and in the mix.
A fifth case is a second try, after a first that lacked mixers and a return to the old program. All five passed for each of the four releases: the result verified, every old receipt was in it,
and the old program then refused all five folders. The script takes minutes and needs those programs, so `go test` has the stored polls, `TestUpgradeInTheGracePeriod` and `TestSecondTryAtAnUpgrade` instead.

## Long logs

An install used to store its whole download before it applied any, and a stop lost all of it. It could not know sooner whether the replica's own log was a prefix. But one range's path shows that,
so entries are now applied as they come, and synced every 32,768. A log that is held apart for an adoption used to be a whole copy, which is 3.6 GB at 12 million entries. It is now a file of the further entries alone.

`BenchmarkCatchUp` in `board/speed` runs real processes. Each row is one run on five cores of a busy AMD EPYC.

| log | link | an upgrade from logs of four lengths | a wiped replica serves after | its memory |
| --- | --- | --- | --- | --- |
| 3,000,000 entries of the test suite, 651 MB | loopback | 18 s | 10 s | 552 MB |
| 20,000 production entries, 4.4 MB | 2 Mbit/s each way | 2.6 s | 31 s, where the log alone needs 17 s | 124 MB |

The fetched proofs are checked afterwards. That took steps of 128 entries with rests between them until the close, so an idle machine of eight cores needed over ten minutes for 6.7 million.
The steps now grow while the whole process uses under three quarters of its cores, and shrink to the old ones when it uses more. For 120,000 production entries that took 1.9 s in place of 21 s.
It has not been timed beside voters.

## Work that does not shrink with the rate

An idle replica used 0.21 of a core. I expected signatures, but over half of its profile was Go's scheduler going to sleep and waking, which is dear on a virtual machine.
Three changes to the driver wake it less. The table gives the cores of one replica in `BenchmarkEntries`, with all three, and with each undone by itself. Each figure is one run, and two runs of one build differ by up to 0.03.

| | 2 entries a second | 500 |
| --- | --- | --- |
| none of the three | 0.21 | 0.68 |
| all three | 0.10 and 0.13 | 0.56 and 0.57 |
| a tick every 5 ms, in place of 25 ms and a timer for the proposal | 0.18 | 0.62 |
| an answer for every status, in place of every third | 0.16 | 0.67 |
| statuses sent during a sync, and not held for its end | 0.14 | 0.69 |

The rest is fifty blocks a second, each with its signatures, syncs and small batches of pairings. Blocks 40 ms apart, with batches 20 ms apart, gained nothing that three rehearsals could tell from noise:
a voter cost 8.4 to 9.5 ms over all nodes, against 9.5 to 9.7. So the pace stays.

**On five shared cores the new board is no quicker than the old.** At 400 voters a second on shared connections, timed alternately, p99 was 416, 403 and 494 ms, and 387, 301 and 607 ms at 3dc2007e.
Beside another cluster that took a core it was worse: 648, 972 and 1,174 ms, against 504, 726 and 450. The processor is the limit there, so this does not show the wait on machines with cores to spare.

Each of a voter's two entries waits for three paces in a row: 20 ms in the board's client, 10 ms for a batch, and 20 ms for a block. By arithmetic that is about 50 ms a voter, and at most 100.
A client's pace of 5 ms showed no gain on these cores, which were full: p50 was 162, 199 and 262 ms, against 157, 221 and 235. It has not been tried on idle machines.

| `BenchmarkEntries` on those cores, strict, one run each | p50, p99, longest (ms) |
| --- | --- |
| 500 entries a second | 39, 60, 91; in another run 43, 248, 301 |
| 3,000 | 78, 136, 197 |
| 3,000, and a replica is killed | 199, 363, 448 |
| 3,000, and a replica is paused | 200, 335, 863 |
| 60,000 of the test suite, of which it carried 32,000 | 1,407, 4,814, 5,688 |

## Not done

- The goal of 60,000 entries a second needs 32 cores: `go test ./internal/party/board/speed -bench Entries -benchtime 1x -rate 60000 -seconds 10`.
- Catching up has not run at 12 million entries on real processes.
- A replica still replays its own log into a second state for each longer log that it holds apart. A cleanly stopped, quiet poll has none.
- A replica whose log is of another branch fetches the whole of the adopted one, and a stop loses that download.
- A mixer whose disk hangs, and does not fail, still says that it votes. The replicas notice only that no block commits.

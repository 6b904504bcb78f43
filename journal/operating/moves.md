# Parties that move

**The problem.** One new address took a command in 16 folders and 13 restarts, and the runbook did not say where a new machine gets `network.json`.

| option | outcome |
| --- | --- |
| A new kind of entry in the log | Every node follows the log already. But peer addresses would become public, and a board that needs the moved replica to log anything could never learn where it is. It would not work before the start, after the result, or in polls of earlier versions. Not built. |
| Read `network.json` again when it changes | No restarts, but still a command in every folder. Not built. |
| **Signed moves that nodes swap with the replicas** | Built. It needs no consensus and no change to the record or the checkers. The price is one small request from each node to each replica every 2 s, and that the record does not show moves. |

A move is signed in the middle of a poll, with nobody to review it. Voters' devices refuse a whole address book for one bad entry, so one party could have stopped the poll by moving to nowhere.
A move therefore cannot drop an address, and its form is checked more strictly than a card's.

The old machine stops when it hears of its own party's move, and does not store it. If it stored it, a service manager's restart would bring it back as the new machine's twin.

A registrar's order of slots is random, so its key alone cannot restore it. Leaving a sealed copy on the replicas would keep the link from members to slots on other people's disks, past `roll erase`.
So `join` writes the sealed copy beside the backup. `roll publish` does not, so after an amendment by that command a registrar needs its copy of `roll/`, or another registrar's slot file.

## The run

Commit 5d4cce5, on 16 virtual machines: 5 replicas and 5 issuers on 2 cores each, 3 intake nodes and 7 mixers on three more, and two spares. TLS was on. One machine sent 1,000 voters a second for 150 s, over shared
connections, and read the address book afresh each second.

| seconds | what happened | p99 wait in each 10 s, ms |
| --- | --- | --- |
| 0 to 40 | nothing | 181 to 254 |
| 40 | replica 5 and issuer 5 were frozen for good, so that they neither answered nor refused | 1,133 and 1,128 |
| 60 | `hustings restore` on each spare. Replica 1 served both new URLs after 4.9 s. The issuer was healthy after 5.9 s, and the replica after 9.7 s. | 525, then 183 to 193 |
| 110 | replicas 1 and 2 and issuers 1 and 2 were killed, so that every voter needed both moved nodes | 1,092, then 246 to 365 |

All 150,000 voters got a receipt, and the record verified with 150,000 ballots. The officer's own address book learnt both moves with no command. About 3 s of each restore is spent waiting for the
frozen replica, when the address book is checked against every replica.

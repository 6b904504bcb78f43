# Three parties, and one command for a group

## The problem

An evaluation from a returning officer's side counted at least 51 commands, 23 backups and 22 typed fingerprints for a federation, and found no layout between that and a club's one trusted machine.
A group that lost its site had to give `restore` and `service` for every role, and could not restore a front at all.

## What three parties tolerate

I expected that three parties would outlast the loss of one, as five replicas outlast two. They do not. A quorum of three replicas and three mixers is all three replicas, or two with **all three** mixers, and a lost site takes one of each.
The outsider also has the only intake node. So any one party halts the poll until it is restored, and any two can fork the log. `TestThreeParties` waits for that halt, and the guide says so first.

`preview` therefore has no sentences for particular layouts. It works out the smallest coalitions from the manifest's names and quorums. Organisations that hold the same form a kind, and the search goes through the numbers of each kind:
216 sets for a federation's longest line, in place of 2¹³. `TestCoalitionsFitTheBoard` compares its rules on forks and halts with a search through the quorums that the board's own code accepts.
It shows one thing that the numbers by role hide: in a federation **any** three of the seven groups can fork the log, since three groups always have a replica and three mixers.

## Options

These were weighed on paper, and only the chosen ones were built.

| question | chosen | passed over, and why |
| --- | --- | --- |
| One backup | It holds each role's own key. | One seed for all roles: the server would have to keep it, and could then make the mixer's key again after its erasure. |
| One invitation | The roles' secrets in one word. The set-up server is unchanged, and a stolen line shows for each role. | A secret for the group: a new stored format, and no way to replace one role's invitation. |
| The mixer's machine | `join --mixer-host` destroys the server's copy of that key once the fingerprint is confirmed, and `restore --roles mixer` starts it from the backup. So the set-up rehearses the restore. | A second `join` there: a second backup and fingerprint. It remains for a group that will not have that key on its server even for minutes. |
| Three nodes and one port 443 | Each node stays a process with its own port. They share one folder of certificates, through which `autocert` lets the node on 443 answer the others' challenges. | One process for all, as in a club: a crash of one would stop the others. A proxy: one more program that can log addresses. |
| A front's key | Derived from its party's, the name and the time of its adding, which the roster states. | A new key at each restore: two machines that are restored at once would each sign a roster without the other. |
| Twelve commands | `--service` on `join` and `restore`. | `service` after each: 18 with the mixers on their own machines. |

`restore` refuses a group's backup without `--roles` or `--front`. To restore every role by default would stop a mixer that is still running elsewhere, and put it beside the servers.

## Measured

`TestThreeParties` counts the guide's commands as it runs them: **12** over the officer and all three parties, with `preview` among them, and with each mixer on its own machine. There are four backups, and three fingerprints are typed.
`join` holds 7.5 MiB of anonymous memory at its prompt. The 555 MB were two stretchings of the passphrase that were never collected, which an earlier commit had mended. That test now guards it on the real program.

The test's `systemctl` is a script that starts each node as the unit does. The unit's second state folder, for the shared certificates, has passed only `systemd-analyze verify`. Sharing them is tested against Pebble, in `TestNodesShareACMEPort`.
The outsider's `join --acme --service` also ran once in a network namespace, with Pebble and port 443. Its three nodes served two host names with two certificates, before and after they became services.

## A registrar's services

`roll serve` and the code page were left out of `service` and `restore`, so a reboot stopped sign-in without a word. Both need things that no backup holds, such as the mail password. So `service`, `join` and `restore` now take their flags, and warn a registrar who needs them and gives none.

| question | chosen | passed over, and why |
| --- | --- | --- |
| Where `roll serve` runs | In the registrar's own folder, as its owner, under a unit that the command writes. | A move to the user `hustings`, as for a node: the public nodes could then read the key to every code, and the registrar's daily commands would change their folder. |
| The code page | One more instance of `hustings@`, which gets only the manifest. On a machine of its own, `restore` fetches that with no backup. | A restore from the backup, as for a front: it would show every key to the most exposed machine. |

Neither unit has run under a real systemd. `TestThreeParties` starts both through its script, and `TestTheRollsUnit` gives the written one to `systemd-analyze verify`.

## A disk that is too small

Only the officer's `preview` gave the disk that a poll needs. `join` and `restore` now add up the needs of a machine's roles, and each node compares its own at every start. They warn and go on, since the estimate is for a full roll on which everyone votes,
and a node that refused to restart during a poll would do more harm than a disk that may fill. The warning gives the turnout that would fit.

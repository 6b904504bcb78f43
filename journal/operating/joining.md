# Joining by invitation

## The problem

By the first release's guides, 22 parties needed 134 commands, 47 hand-overs of files and about 29 "ready" messages before the poll opened.
Most of that carries public data: cards to the officer, and the manifest back. Only two things need a person: keeping a backup, and comparing the fingerprint.

## Options

These were weighed on paper. Only the last was built.

| option | why not |
| --- | --- |
| A script that runs the old commands | It leaves all 47 hand-overs. |
| The officer makes every key and sends it out | One command for each party, but the officer could then vote, forge and decrypt. |
| Cards by mail, read from a mailbox | It needs a mail account at each node, and mail programs can change a file's bytes. |
| The board as the meeting place | The replicas' keys are in the manifest, so no board exists until the set-up is nearly over. |
| A server with a public certificate | The officer would need a domain and port 443, and an authority would be trusted for something new. |
| **A server whose key the invitation pins** | Chosen. Both sides prove their signing keys, with the TLS code that the nodes already use. |

The server is trusted no more than the post was. A party checks that the manifest holds its own card and addresses, and stores nothing until its operator has given the fingerprint.
The price is that the officer's key is in a process that listens on the network, until the roll is published. The steps by hand remain for an officer who will not have that.

## Smaller decisions

- **An invitation belongs to the first key that hands in a card.** Nothing can tell a thief from the owner, so a second key is refused, both sides are told, and `officer open` refuses until a phone call has settled it.
- **The fingerprint is typed, and `--yes` does not give it.** A yes/no question is answered without reading. The screen must show the fingerprint too, since each group reads its own out, so an operator can still copy it from there. No program can prevent that.
- **Slot files are sealed under the registrars' keys in the confirmed manifest,** not under keys that the server offers. The server sees a length.
- **`service` moves the node, and destroys the old key before the unit starts.** A copy would allow two nodes with one key, and would survive a mixer's erasure.
- **The replicas keep the checklist, and probe at their own pace.** If a reader's request caused the probes, anyone could aim a replica's traffic. Clocks are given against the median, because the replica's own may be the wrong one.
- **Each invitation has two rate limits,** one for the key on its card and one for all others, so that a thief cannot use up its owner's.

## What went wrong on the way

- The first draft read the groups from the election file every second. A half-edited file would have withdrawn invitations that were already sent. The groups are now read once at each start.
- It let a first registrar whose `roll/` was deleted draw new slots, and then not send them, since the number of members had not grown. The registrars would have given members different slots. It now refuses.
- A custodian gave up if it came before the last mixer's keys. The test showed it only on two cores, and only now and then. It now waits, and the test always holds one mixer back.
- It probed a replica only at its public address, so one behind a closed peer port looked ready while the election could not start.
- Its probes of the mixers shared a pool of idle connections, and one run of the board's tests, 32 at a time, ran out of open files. With a fresh connection for each probe the same run passed. We did not prove that the probes were the cause.
- The guide said to run later commands in the service's folder with `sudo -u hustings`. Under a real systemd the operator cannot enter that folder, so it now says to open a shell first.
- Trying reworded mail in a real browser showed that the pages refused the whole manifest: Go wrote `mail` before `time_zone`, and the specification and the TypeScript have it after. No vector had the field. One now has every field, and a test fails if a field is added without it.

## The runs

**22 parties and the officer,** on 23 machines, with a 24th for the mail server and the members. [Performance](../../docs/performance.md) has the counts: 33 commands in all to the result, two of them repeats.
From `init` to the approval took two minutes, with a script for the people. A mixer lost power after it had handed in its card, and a replica after the start. Each went on when its command was given again.
One clock was set 45 s fast, and the checklist showed `+45 s`. The verified totals equalled the votes that the members' script had cast.

Those machines have no systemd, so **the unit** ran in a Debian 12 guest under QEMU, with systemd 252. A user other than root joined with one node of each role, and ran `sudo hustings service` for each, the replica on port 443.
systemd restarted the replica after SIGKILL, all four came back after a reboot, and the poll went on to a verified result and the mixer's erasure.

`join --acme` has not been run against an authority. It passes the flag to the same code that the nodes' own commands use.

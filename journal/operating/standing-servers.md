# Standing servers

## The problem

A trial of an elections secretary's year showed that every election was a new installation: 11 commands, 14 answers, four backups and a phone call. Two elections could not share an address. Rival services hold many elections in one account.

The answer is a charter above ordinary elections. Nothing inside an election changed: not the manifest, the log, the record or either checker.

## Choices

**What binds a call to its charter.** A field in the manifest was the obvious place. The salt does the same job, since it can hash the charter, the office and the number, and the manifest's hash is in every signature. So no version, vector or TypeScript check changed. The price is that a record alone does not say that it was called, and an archive keeps the call beside it.

**The member list's hash is not in the salt,** though the first design had it there. The officer would have needed that hash from the registrars, so it would be public, and the hash of a branch's twenty ids can be guessed. The registrars' slot file already compares their lists under a key that they share. The allowance of mail became `max_members` times `calls_a_year`, which the pure function can check without knowing any list.

**Standing keys in every manifest, or fresh keys for each call.** Fresh keys need a round before the officer can sign. With standing cards, a call is complete when it is written. Only the mixer's ballot secret must not outlive its election, so its key file takes 32 fresh bytes beside the seed. Deriving it from the seed alone, as first designed, would have let a later theft of all mixers' backups open every past election. Custodians are refused, since their shares are encrypted to standing keys in a public log, and no erasure would reach those.

**Where the fresh secret lies.** A journal can only be appended to or erased whole. So each thing that must be erased has a small journal of its own, whose locator is a fact in the group's: a mixer's secret with its pins, a registrar's book, and each member list. A store that keeps deleted objects defeats this, for a thief who also has the group's key. Only a key that changes after each election would not, and that would need a new backup each time.

**Pins in the journal.** `partykey.Pin` asks the journal first if the key folder has a locator. A mixer whose store is away therefore cannot prove or decrypt. With the store gone from before the close until 15 s after it, the mixers ended and were restarted until it came back, and the result followed within 2 s.

**No control socket.** An operator's commands append to the group's journal, and the server reads it each second. The journal's one write for each position makes a command and a racing call safe without any lock. A restore appends the new folder's name, which stops the old one for good. The cost is one read of the store a second.

**Who passes a call on.** Each group asks every other for its decision, and posts the call if that has none. An officer who dies half way therefore leaves no group behind. A refusal under a rule is signed but not stored, or a revoked officer could fill the journal.

**When a group may stop its nodes.** A first thought was "at any group's refusal". But a group with only a replica could then refuse after the opening, and have the honest mixers destroy their secrets. The second design had a group stop once most replicas had refused or said that the poll had not opened, and at once at its own operator's word. That could lose an election: if the refusing server, or most of the others, were down until the opening time, the poll opened without a mixer's secret. A status is also only true of the moment at which it was given. So refusing and ending are now two steps. A refusal is signed, and stops that group's replica for good. Secrets are destroyed only once most replicas' groups have refused, since no receipt can then be signed. A group that follows another's refusal first stops its replica and reads its log, and goes on if the opening is there. Letting a replica rejoin a poll that opened after all was rejected, since another group may already have counted its refusal. No clock ever erases a mixer's secret. In a trial of three groups, one refused while the others could not reach its URL. The poll opened, was counted, and was then erased everywhere.

**A process for each election and role,** as against one process for all. Nodes size their limits, collector and cores by the process, and a panic must stay in one election. A process ends when its standard input does, which needs nothing special from any system. A finished record is also checked in a process of its own.

**Routing.** The public port is a node's own listener, with its gate, limits and certificates, and proxies by path to local sockets. When a node is down, the first version answered 503. That would replace a browser's stored voting page, and looks like overload, so it now gives no answer, as the shipped proxies do. Peers are passed on by the server name in their handshake, and the server never holds their TLS.

At first it copied each peer's bytes to the node and back. A profile of 2,400 voters on three replicas, issuers and mixers showed the servers at 17.1 processor seconds, most of it in waking up for the agreement's small messages. The guess had been the proxy for members' requests, which took under 2. The server now hands the socket itself to the node, with the handshake's first bytes, and the same profile gives 8.4. Windows cannot do that, and still copies. Without the profiler, and leaving out the registrar's mail, the nodes and servers together took 57.7 processor seconds before, and 49.4 and 51.6 after. The same voters took 46.5 and 47.8 without a charter. The p99 of their wait was 233 ms before, 131 and 187 after, and 133 and 141 without a charter. These are single runs on four cores of a busy machine.

**A finished election's pages.** Members' links first led to a static page, so a receipt could be checked only in a terminal. Keeping the nodes running would cost processes for every election ever held. Waking the real nodes would need a quorum of groups to wake together, with data that a restored group lacks. So a keyless reader replays the record when someone opens the board page, and ends after a minute or two without a request. Eight run at most. Devices look a ballot up at an intake node, so that group's server asks the replicas' groups for them. It had answered "not found", which a page takes for a lost ballot.

**A full disk.** A quota of the file system needs root, and differs on every system. The server instead compares the free space with what the elections under way may still need, every two seconds. Only if that is short does it stop an election that holds more than its estimate. A process that writes over 256 MiB between two looks can still fill the disk.

## Measurements

All are single runs of `hustings rehearse` on four cores of a machine whose other cores were busy. The standard cluster is 22 groups with one role each, so one election is 22 processes beside the 22 servers.

| | nodes | groups' servers |
| --- | --- | --- |
| processor seconds from the start to one open poll, at first | 7.5 | 7.9 |
| the same, once an acceptance is asked for only once and signed only once, in three runs | 6.6 to 8.6 | 3.9 to 4.9 |
| cores for an idle poll that is days from its close | 0.08 | 0.05 |
| cores for an idle poll in its last minute, with the test votes | 0.54 | 0.23 |

An election of 10,000 members opened 4.6 s after its call when alone, and 6.4 s after it beside three open ones. All four were then verified within 3.7 s of their closes, although a mixer's folder had been wiped. Seven calls within 22 s overloaded the four cores, and took up to 51 s to open. That was before the second row's change, and showed that the servers' questions to one another were half of the cost.

With three replicas, issuers and mixers, 1,500 voters of whom 600 came in the last 2.5 s cost 50 processor seconds under a charter, and 40 without. Their median wait was 80 ms against 55, and the p99 680 ms against 125, with the registrars' 6,000 mails on the same cores. [Fifty elections on 32 cores](trials/fifty-elections.md) have a trial of their own. An election of the standard cluster held about 1.2 GiB, counting shared pages once for each process.

## What went wrong

- About one call in ten failed on busy cores. The first guess was that a majority of replicas had yet to agree on the roll, and the caller now repeats that question, but the failure came back. While a board is itself starting, its status names nobody whom it waits for, and `officer.AwaitReady` took that for readiness and signed an approval too early. A person who types `officer open` is seldom so quick. It now waits until the board names the officer alone.
- The column that chooses electorates has few values, so the import asked whether it marks who has left. The charter now answers that. An electorate's values would also have replaced the operator's own for the same column, and widened the roll, so that is refused.
- Two of twelve planted bugs first passed the random test: an allowance of five calls was never reached, and nothing checked that an acceptance was in the journal. Both are now caught.
- A node that closed its local socket removed the file, which could by then be its successor's.

## What a trial of the real programs found

Three groups were run from the guide on loopback, and were killed and restored during calls, mailings and counts. No member got a second code, and no ballot was lost. The faults were nearly all in how a call ends.

- A group that was down at the result came back to a replica of its own that could never catch up, since the others had stopped. It believed that replica, and kept its mixer's secret for ever. It now looks for the result whenever a replica that it asks is silent.
- Two ways to end a call destroyed the secret of an open poll. `abandon` knew only the manifest's closing time, and not an extension. A registrar whose book had come back empty made its roll again, found that its newer list differed, and gave the call up. Both now ask the replicas first.
- The journal's note that an election was erased also skipped the folder, which may be an old copy. The folder is now cleared at every start.
- The slot file was served to anyone, since it is sealed. But the keys are standing ones, so a stranger's copy would have outlived the erasure. A registrar now proves who it is.
- The check of the disk counted the whole folder as room, with every record that the group keeps.
- A command that waited at its question called an election again that another had called meanwhile. A call could be approved after its closing time. A registrar that could not reach its mail server passed for healthy.

One guess was wrong: a machine that is lost between making a roll's journal and noting its locator does not block the call, since a journal without a base can be made again.

## Left out

A group's journal cannot be moved, since its further journals would have to move with it.

A club's server held an election and was restored twice behind the shipped nginx and Caddy, and with its journal in SeaweedFS. Three groups were upgraded one at a time during a poll, to a build with another voting page. Each could take votes again within about 2 s, and served the poll's own page. A call in between was refused under H11. The image held a club's election as its own user on a read-only root, and made no system call that the unit forbids. No container engine and no running systemd were at hand. The one fault found, by reading, was that nginx would refuse an officer's picture of over 6 MiB.

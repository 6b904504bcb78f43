# Fuzzing, and input past the limits

Every parser of outside bytes must refuse bad input quickly, clearly, and without harm to other requests. Two checks were made
apart from the writing of the code: each parser was fuzzed, and the built program was given bad files, requests and servers.

**The fuzzer found no crash. Every serious fault came from size, not shape**: a file of 50 GB, 1,500 connections, five million
empty objects. A fuzzer's inputs are a few kilobytes, so it cannot find those.

## What was found

Commands ran under a cap of 4 GB of address space, on two cores of a busy machine.

| input | what happened | now |
| --- | --- | --- |
| 1,500 idle connections, with a limit of 1,024 open files | The replica stopped, unable to write its checkpoint. An intake node answered nobody. | A listener has a bound, and closes its stalest connection. Both nodes serve throughout. |
| 100,000 waits for a checkpoint, on 500 HTTP/2 connections | All were held, in 986 MiB, with no bound. | 8,192 are held and the rest are `busy`: 320 MiB. |
| two nodes on one data folder | Nothing stopped the second. | Replicas, mixers, custodians and clubs lock the folder, as registrars did. |
| a sparse file of 50 GB, or `/dev/zero`, as a key, segment, manifest, result, turnout, sealing key or saved poll | The node ran out of memory, or read without end. | It goes on without a file that it can make again, and names any other. |
| a pipe in place of those, the checkpoint or the page; or of the log, for `export` | The command hung. | The same. |
| an interrupt while waiting for a pipe | It was ignored, however often it came. | Another one, 2 s later, ends the command. |
| a manifest of 16 MiB of `{}` | 1.6 GB and 7 s | The items are counted first: 53 MB and 0.1 s. |
| an election file with a million names, or with one list of five million tables | Over 8 s, since the TOML decoder is quadratic in a table's names; or out of memory | Refused in 0.3 s. The largest ballot, 100 contests of 1,000, is read in 0.8 s. |
| a workload with 1.3 million bad faults | 1.3 GB, and an error of 124 MB | The first 20 are named. |
| a server's refusal with escape codes and 100 kB of text | It could clear the terminal and print "Verified". | One printable line of up to 500 characters. |
| a turnout file with a good checksum and an absurd time | A replica looped for ever. | It ends. |
| `verify --seen` with a longer checkpoint than the record's | A4, for a missing tile | A17: the copy is out of date. |
| a shuffle whose input is a malformed blob | The Go checker named it, and the TypeScript one did not. | Both do, and a vector says so. |
| text after an address book; a workload with a byte-order mark | The first was accepted, and the second refused. | The reverse. |
| `GET /` without a voting page (`FuzzRequests`, after 46 s) | Plain text, where the specification promised JSON | The specification lists the answers that are not JSON. |

A listener could instead stop accepting when full. Then idle connections would keep voters out for the two minutes of the idle
timeout. Closing the stalest costs its owner a retry, which every request allows.

**The failure without an input.** `FuzzSplitBatch` once printed `FAIL` and saved nothing. The likely cause is a race in Go 1.26's
fuzzer, which can report the end of `-fuzztime` as `context deadline exceeded` (Go issue 75804). In 400 runs of 150 ms it failed
in just that way 6 times under Go 1.26.8, and never under 1.27.3, which has the fix. `make fuzz` uses the latter.

## What held

- A record with its manifest, checkpoint, a bundle, a tile or a chunk empty, halved, sparse, a pipe, a device, a folder or a broken
  link: each is refused with its check, within 0.3 s and 54 MB.
- Oversized heads and bodies, bad numbers and paths, and silent or slow clients, which are dropped at 10 s and 30 s.
- Four times the BLT ballots or CSV rows take 3.1 and 4.4 times as long.
- Whole rehearsals at the edges of a workload's ranges: 100 contests, 1,000 candidates, width 256, each share at 1, fractional
  rates, one member, and no voters.

## What is left

- `verify` gives up on a stalled server after 15 to 30 s, and on a stalled chunk after 2 minutes. A chunk that every server says it lacks
  now takes 5 s (`TestAChunkThatTheServerSaysItLacksIsNotWaitedFor`). With `--follow` it waits for a checkpoint without end, by design.
- A registrar may publish a roll of up to 10⁹ slots before the opening, and replicas and checkers keep 32 bytes for each. A roll
  that repeats one chunk is small on disk. This was seen in the code, and not tried.
- 200,000 unknown settings in an election file took over 20 s, which has [since been fixed](../operating/bugs/unknown-settings.md).
- Over 1 MiB of empty lines in a member CSV was refused as one long row, which has [since been fixed](../registrar/bugs/member-list-formula-and-empty-lines.md).

## Targets

Each ran for 10 minutes 5 seconds on one worker at the lowest priority, under Go 1.27.3 with the tuned arithmetic: 191 million
inputs in all. `FuzzRequests` ran again in full after its finding.

| package | target | reads | thousands of inputs |
| --- | --- | --- | --- |
| `election` | `FuzzManifest` | a manifest | 1,940 |
| `election` | `FuzzEntry` | an entry | 2,886 |
| `election` | `FuzzSignedEntry` | any entry that a party signs, at any point of a log | 1,758 |
| `election` | `FuzzCode` | a voting code | 3,788 |
| `election` | `FuzzNames` | hashes, parties, kinds, phases | 4,135 |
| `record` | `FuzzCheckpoint` | a checkpoint | 5,399 |
| `record` | `FuzzReceipt` | a receipt | 2,939 |
| `record` | `FuzzFork` | a proof of a fork | 3,879 |
| `record` | `FuzzAnswers` | the answer to a submission | 4,122 |
| `record` | `FuzzServerAnswers` | problems, statuses, lists of entries | 3,087 |
| `record` | `FuzzBundleAndPath` | a bundle, a tile's path | 5,244 |
| `record` | `FuzzNetwork` | an address book | 4,285 |
| `audit` | `FuzzRecord` | a record with any file changed or cut | 77 |
| `chunk` | `FuzzBlob` | a blob's index and chunks | 3,474 |
| `chunk` | `FuzzParsePage` | a page of a feed | 2,936 |
| `gate` | `FuzzGate` | a voter's request | 3,880 |
| `board` | `FuzzRequests` | any path, submission or hold | 1,046 |
| `board` | `FuzzSplitBatch` | a consensus batch | 2,514 |
| `board` | `FuzzParseDescriptor` | a snapshot's descriptor | 2,044 |
| `board` | `FuzzReadFrame` | the stream of signatures | 2,039 |
| `board` | `FuzzTurnout` | the turnout file | 793 |
| `board/logstore` | `FuzzOpen` | the log file | 371 |
| `board/consensus/core` | `FuzzMessageHasOneEncoding` | a peer's message | 5,626 |
| `board/consensus/core` | `FuzzReceive` | the same, acted on | 414 |
| `board/consensus/core` | `FuzzRecordsReplay` | write-ahead records | 5,843 |
| `board/consensus/transport` | `FuzzStream` | a peer's stream | 6,833 |
| `board/consensus/wal` | `FuzzSegmentHasOneEncoding` | a write-ahead segment | 6,888 |
| `count` | `FuzzReadBLT` | a BLT file | 2,559 |
| `count` | `FuzzUnpack` | a plaintext | 5,643 |
| `count` | `FuzzResult` | a result's JSON | 6,710 |
| `crypto/group` | `FuzzDecode` | group elements | 983 |
| `crypto/group` | `FuzzArithmetic` | operands, against the library | 668 |
| `crypto/group/scalar` | `FuzzDecode` | a scalar | 9,546 |
| `crypto/group/avx512` | `FuzzLimbBounds` | limbs at their bounds | 154 |
| `crypto/blindsig` | `FuzzDecode` | blinded values, shares, signatures | 2,860 |
| `crypto/dkg` | `FuzzCheckDeal` | a deal | 3,692 |
| `crypto/schnorr` | `FuzzVerify` | a proof of knowledge | 3,828 |
| `crypto/shuffle` | `FuzzShuffleProof` | a shuffle's proof | 4,392 |
| `crypto/shuffle` | `FuzzDecryptionProof` | a decryption's proof | 3,874 |
| `mixer` | `FuzzSealing` | the sealing key, a sealed seed | 295 |
| `party` | `FuzzKeyFile` | a key file | 9,245 |
| `party` | `FuzzBackup` | an encrypted backup | 7,113 |
| `officer` | `FuzzElectionFile` | an election file | 2,901 |
| `officer` | `FuzzCard` | a card | 2,636 |
| `officer` | `FuzzTime` | a time | 4,639 |
| `registrar` | `FuzzBook` | the members file and journal | 353 |
| `registrar` | `FuzzParseEvent` | a journal line | 2,212 |
| `registrar` | `FuzzSlotFile` | a slot file | 65 |
| `registrar/members` | `FuzzRead` | a member CSV | 4,710 |
| `voter` | `FuzzOpenChallenge` | a challenge or a pending ballot | 2,462 |
| `voter` | `FuzzParseRecoveryCode` | a recovery code or a stored secret | 2,668 |
| `booth` | `FuzzParseMarks` | typed marks | 7,131 |
| `rehearsal` | `FuzzParseHosts` | a hosts file | 3,396 |
| `rehearsal/workload` | `FuzzParse` | a workload | 7,684 |

These have no target of their own: files that are parsed only once their MAC, cipher or SHA-256 checksum holds (a saved poll,
a mixer's steps, a registrar's view of the board); JSON that only the standard library decodes into plain fields (a mixer's status,
a slot's status); what a rehearsal's processes write for one another; and TLS, HTTP and SMTP, which libraries parse.

Two later targets, `FuzzRoots` in `crypto/group` and `FuzzInverseRoot` in `crypto/group/portable`, ran as long afterwards, and found nothing.

## Version 2

Version 2 added or changed the parsers below. Each target ran for 10 minutes 5 seconds on one worker at the lowest priority, under Go 1.27.3
with the tuned arithmetic: 56 targets and 231 million inputs in all. **None failed.** The machine was heavily shared, with a load that passed 280 on 32 cores,
so a target often had only part of a core. The number of inputs says more than the time, and the targets with few inputs were explored little.
Six targets ran a second time because their parsers had changed meanwhile, and the table gives the later run.

The first six runs often stood at no inputs a second, probably while the fuzzer shortened an input that had reached new code. Later runs
limited that with `-fuzzminimizetime 20x`.

Four targets were written for parsers that had none: `FuzzIssuerAnswer`, `FuzzVersion2Answers`, `FuzzSlices` and `FuzzLanguages`.

| package | target | reads | commit | thousands of inputs |
| --- | --- | --- | --- | --- |
| `audit` | `FuzzRecord` | a record with any file changed or cut | `23f64f9` | 85 |
| `cmd/hustings/prompt` | `FuzzParseMarks` | typed marks | `23f64f9` | 9,637 |
| `crypto/blindsig` | `FuzzDecode` | blinded values, shares, signatures | `f06459c` | 3,487 |
| `crypto/group` | `FuzzDecode` | group elements | `cb59107` | 1,275 |
| `crypto/shuffle` | `FuzzDecryptionProof` | a decryption's proof | `f06459c` | 5,125 |
| `crypto/shuffle` | `FuzzShuffleProof` | a shuffle's proof, in both versions | `f06459c` | 6,172 |
| `crypto/shuffle` | `FuzzSlices` | a mixer's shares, and a slice | `370a8f9` | 7,004 |
| `party/board` | `FuzzParseDescriptor` | a snapshot's descriptor | `cb59107` | 3,772 |
| `party/board` | `FuzzReadFrame` | the stream of signatures | `cb59107` | 3,058 |
| `party/board` | `FuzzRequests` | any request to a replica | `cb59107` | 1,534 |
| `party/board` | `FuzzSplitBatch` | a consensus batch | `cb59107` | 3,659 |
| `party/board` | `FuzzTurnout` | the turnout file | `cb59107` | 1,081 |
| `party/board/consensus/core` | `FuzzMessageHasOneEncoding` | a peer's message | `cb59107` | 8,120 |
| `party/board/consensus/core` | `FuzzReceive` | the same, acted on | `cb59107` | 750 |
| `party/board/consensus/core` | `FuzzRecordsReplay` | write-ahead records | `cb59107` | 8,123 |
| `party/board/logstore` | `FuzzOpen` | the log file | `cb59107` | 366 |
| `party/board/notary` | `FuzzNews` | another replica's signatures and checkpoints | `cb59107` | 4,382 |
| `party/issuer` | `FuzzParseRequest` | an issuer's request for shares | `cb59107` | 4,082 |
| `party/officer` | `FuzzCard` | a card | `cb59107` | 4,925 |
| `party/officer` | `FuzzElectionFile` | an election file | `cb59107` | 4,359 |
| `party/registrar` | `FuzzBook` | the members file and journal | `f06459c` | 540 |
| `party/registrar` | `FuzzParseEvent` | a journal line | `f06459c` | 2,402 |
| `party/registrar` | `FuzzSlotFile` | a slot file | `f06459c` | 126 |
| `party/registrar/letter` | `FuzzLanguages` | a language's tag or name, and a mail's subject | `370a8f9` | 4,889 |
| `party/registrar/members` | `FuzzRead` | a member list | `cb59107` | 3,682 |
| `party/registrar/members` | `FuzzSheet` | a workbook's sheet | `cb59107` | 136 |
| `protocol/chunk` | `FuzzParsePage` | a page of a feed | `cb59107` | 3,572 |
| `protocol/count` | `FuzzReadBLT` | a BLT file | `23f64f9` | 6,637 |
| `protocol/count` | `FuzzResult` | a result's JSON | `23f64f9` | 7,488 |
| `protocol/count` | `FuzzShare` | a majority or a quorum | `23f64f9` | 8,426 |
| `protocol/count` | `FuzzUnpack` | a plaintext | `23f64f9` | 6,608 |
| `protocol/election` | `FuzzCode` | a voting code | `23f64f9` | 4,527 |
| `protocol/election` | `FuzzEntry` | an entry of version 2 | `23f64f9` | 7,096 |
| `protocol/election` | `FuzzManifest` | a manifest with classes, images and wording | `cb59107` | 3,541 |
| `protocol/election` | `FuzzNames` | hashes, parties, kinds, phases | `23f64f9` | 5,157 |
| `protocol/election` | `FuzzSignedEntry` | any entry that a party signs, changes and slices included | `23f64f9` | 6,219 |
| `protocol/election` | `FuzzVersion1Entry` | an entry of version 1 | `23f64f9` | 5,756 |
| `protocol/record` | `FuzzCheckpoint` | a checkpoint of version 1 | `23f64f9` | 5,026 |
| `protocol/record` | `FuzzFindReceipt` | a printed or mailed receipt | `23f64f9` | 2,334 |
| `protocol/record` | `FuzzFork` | a proof of a fork | `23f64f9` | 4,502 |
| `protocol/record` | `FuzzNetwork` | an address book | `23f64f9` | 4,381 |
| `protocol/record` | `FuzzReceipt` | a receipt | `23f64f9` | 4,958 |
| `protocol/record` | `FuzzServerAnswers` | problems, statuses, lists of entries | `23f64f9` | 3,242 |
| `protocol/record` | `FuzzStandingCheckpoint` | a checkpoint with cosignatures | `cb59107` | 4,467 |
| `protocol/record` | `FuzzVersion2Answers` | witnesses' answers, a proposal, the list of changes, signed addresses | `370a8f9` | 3,414 |
| `rehearsal` | `FuzzParseHosts` | a hosts file | `cb59107` | 3,504 |
| `rehearsal/workload` | `FuzzParse` | a workload | `cb59107` | 8,698 |
| `server/admission` | `FuzzVoterRequest` | a voter's request | `cb59107` | 3,859 |
| `server/checklist` | `FuzzList` | a checklist | `f06459c` | 4,698 |
| `server/witness` | `FuzzAddition` | a request to a witness | `23f64f9` | 5,268 |
| `setup` | `FuzzInvitation` | an invitation | `c9fc321` | 4,158 |
| `setup` | `FuzzRequests` | any request to the set-up server | `f06459c` | 3,783 |
| `setup` | `FuzzStoredGuests` | the file of invited parties | `c9fc321` | 1,089 |
| `voter` | `FuzzIssuerAnswer` | an issuer's answer to a claim | `370a8f9` | 2,861 |
| `voter` | `FuzzOpenChallenge` | a test encryption | `cb59107` | 1,082 |
| `voter` | `FuzzParseRecoveryCode` | a recovery code | `cb59107` | 1,921 |

These new inputs have no target: `liars.json` and the other small state files that only the standard library decodes; images, of which
the standard library reads only the header; a mail server's replies; and what a rehearsal's own tools read from its nodes. The TypeScript
parsers were not part of this run.

## Version 3

Version 3 added or changed the parsers below. Each ran for 10 minutes on one worker, at a low priority: 36 Go targets, 7 TypeScript tests
and 124 million inputs in all. **None failed.** They ran at commits from `a273476` on, while the release was still changing.
The load was between 25 and 450 on 32 cores, so the number of inputs again says more than the time. The desk, the saved log and a pair's proofs were explored little.

Five Go targets were written for parsers that had none: `FuzzSavedLog`, `FuzzHost`, `FuzzPicture`, `FuzzDesk` and `FuzzLoans`.
`FuzzSignedEntry` ran a second time, because none of its seeds was a middle list, and a fuzzer is unlikely to invent one.

The TypeScript tests had made a fixed, small number of changes, and left out version 3's manifests and entries, and all that a member pastes.
They now share one source of seeded changes, which goes on for `FUZZTIME` and then makes up to four changes to an input. A fuzzer guided by
coverage would reach further, but it would be another package to install and audit. So these runs are weaker than Go's.

| package | target | reads | thousands of inputs |
| --- | --- | --- | --- |
| `audit` | `FuzzRecord` | a record with any file changed or cut | 65 |
| `crypto/shuffle/shuffler` | `FuzzShuffleProof` | a shuffle's proof | 4,977 |
| `party/board` | `FuzzCertificate` | the replicas' statements that they hold a blob | 2,155 |
| `party/board` | `FuzzRequests` | any request to a replica | 1,028 |
| `party/board/consensus/core` | `FuzzMessageHasOneEncoding` | a peer's message | 6,732 |
| `party/board/consensus/core` | `FuzzReceive` | a peer's message, acted on | 549 |
| `party/board/consensus/core` | `FuzzRecordsReplay` | write-ahead records | 7,191 |
| `party/board/timetable` | `FuzzTurnout` | the turnout file | 997 |
| `party/issuer` | `FuzzSavedLog` | an issuer's saved log | 79 |
| `party/mixer` | `FuzzLoans` | a mixer's announcements of columns and shares | 2,164 |
| `party/officer` | `FuzzElectionFile` | an election file | 2,947 |
| `party/officer/picture` | `FuzzOrientation` | a camera's notes | 16,526 |
| `party/officer/picture` | `FuzzPicture` | a photograph or logo | 4,650 |
| `party/registrar` | `FuzzBook` | an earlier release's roll folder | 240 |
| `party/registrar` | `FuzzDesk` | a clerk's searches and forms | 25 |
| `party/registrar` | `FuzzSlotFile` | a slot file, which is also what a backup's slots hold | 171 |
| `party/registrar/letter` | `FuzzLanguages` | a language's tag or name | 2,128 |
| `party/registrar/members` | `FuzzRead` | a member list | 2,147 |
| `party/registrar/members` | `FuzzSheet` | a workbook's sheet | 87 |
| `party/registrar/store` | `FuzzSearch` | a search of the roll's database | 818 |
| `protocol/chunk` | `FuzzBlob` | a blob's index and chunks | 5,088 |
| `protocol/count` | `FuzzReadBLT` | a BLT file | 5,329 |
| `protocol/election` | `FuzzEntry` | an entry | 3,188 |
| `protocol/election` | `FuzzManifest` | a manifest | 2,458 |
| `protocol/election` | `FuzzSignedEntry` | any entry that a party signs, consents and middle lists included | 1,527 |
| `protocol/record` | `FuzzMoves` | a node's move | 3,057 |
| `protocol/record` | `FuzzNetwork` | an address book | 3,240 |
| `protocol/record` | `FuzzServerAnswers` | problems, statuses, lists of entries | 2,294 |
| `protocol/relay` | `FuzzParsePage` | a page of the relay's feed | 3,967 |
| `protocol/relay` | `FuzzPiece` | a piece of a chunk, plain or compressed | 3,678 |
| `rehearsal/workload` | `FuzzParse` | a workload | 6,628 |
| `server/admission` | `FuzzVoterRequest` | a voter's request | 3,607 |
| `server/site` | `FuzzHost` | a host's files, in any encoding | 1,707 |
| `setup` | `FuzzRequests` | any request to the set-up server | 2,499 |
| `setup` | `FuzzStoredGuests` | the file of invited parties | 720 |
| `voter` | `FuzzOpenChallenge` | a test encryption | 345 |
| `web/checker` | a seeded test | either proof of a pair | 56 |
| `web/client` | a seeded test | an address book | 271 |
| `web/client` | a seeded test | a pasted test encryption | 6,475 |
| `web/client` | a seeded test | a link | 8,661 |
| `web/client` | a seeded test | a printed or mailed receipt | 307 |
| `web/protocol` | a seeded test | a party's entry of any version | 939 |
| `web/protocol` | a seeded test | a manifest of any version | 2,141 |

Two parsers were rewritten afterwards, and each ran for 10 more minutes on three workers at `571009e`, with no failure. `FuzzSavedLog` moved to `server/node/savedlog`, which mixers now share, and took 234,000 inputs.
`FuzzParseMessage` in `party/board/gossip` reads a replica's signatures, and took 11 million.

These have no target: the seal around a backup's slots, which must open before anything is parsed; `manifest-source.json` and the registrar's
database, which libraries decode; the query of an issuer's list of changes, which is one number; and the page's reading of its language files, which are checked by hash first.
`FuzzLoans` ends where a mixer has noted what it was offered. The mixers' own tests cover the taking of columns.

## The fourth release

Forty of the Go targets in packages that this release changed ran for ten minutes each, on one worker, and none failed. Thirty-eight ran at 4c79a0f, on processor time that other work left idle, and took from 12,000 to 5 million inputs.
`FuzzSheet` spent its first run on shrinking one input, so it ran again with `-fuzzminimizetime 20x`, and took 82,000. It and the new `FuzzMemory` ran at 1a61668.
The page's parsers had only their seeded tests.

The deadline of a claim, the draw and limit of a roll and version 3 of the address book came after 4c79a0f. Their targets ran later in the same way, on the parsers of 8088e40.
`FuzzEntry` reads an election of version 2, so it had never reached a field of version 4, and `FuzzSlotFile` never changes a file's first line. Two targets are new for those, and four have a seed in the new format.

| package | target | reads | thousands of inputs |
| --- | --- | --- | --- |
| `protocol/election` | `FuzzVersion4Entry` | an entry of version 4 | 2,066 |
| `protocol/election` | `FuzzSignedEntry` | any entry that a party signs, a roll included | 1,353 |
| `protocol/record` | `FuzzNetwork` | an address book | 2,722 |
| `protocol/record` | `FuzzMoves` | a move that keeps its address | 3,640 |
| `party/issuer` | `FuzzParseRequest` | an issuer's request for shares | 2,267 |
| `party/registrar` | `FuzzSlotHeading` | the name of the draw in a slot file | 60 |
| `server/admission` | `FuzzVoterRequest` | a voter's request | 4,236 |
| `server/node/savedlog` | `FuzzSavedLog` | a damaged saved log, whose claims have no deadline | 72 |

`FuzzVoterRequest` failed after a second of its first run. Its own handler had the size limit of a claim without a deadline, and refused one with it. The issuer has the right limit, so we mended the test, and the table gives the second run. Nothing else failed.

Six targets ran for ten minutes again after the last changes to their parsers, and none failed. They shared their cores with other work.

| package | target | commit | thousands of inputs |
| --- | --- | --- | --- |
| `party/board/consensus/core` | `FuzzMessageHasOneEncoding` | 0ee8f1a | 4,590 |
| `party/board/consensus/core` | `FuzzReceive` | a2df3d5 | 351 |
| `party/board/notary` | `FuzzNews` | a2df3d5 | 2,332 |
| `party/registrar` | `FuzzSlotFile` | 0ee8f1a | 57 |
| `party/registrar/members` | `FuzzRead` | a2df3d5 | 1,623 |
| `protocol/record` | `FuzzFindReceipt` | a2df3d5 | 1,809 |

Three more runs of ten minutes followed the last changes to member lists, marks and files of receipts, and none failed. `FuzzRead` had 2,959 thousand inputs, `FuzzParseMarks` 11,405 thousand and `FuzzFindReceipt` 3,192 thousand.

## Version 5

Every Go target in a package that had changed since 3dc2007e ran for 10 minutes 5 seconds at 71c1c854, on one worker at the lowest priority. That is 97 targets and 243 million inputs, and none failed. The machine was full, so the number of inputs says more than the time. Parsers that changed after that commit did not run again, nor did the TypeScript targets.

| package | target | thousands of inputs |
| --- | --- | --: |
| `audit` | `FuzzRecord` | 43 |
| `cmd/hustings/prompt` | `FuzzParseMarks` | 4,627 |
| `crypto/blindsig` | `FuzzDecode` | 1,469 |
| `crypto/blindsig/g1` | `FuzzLimbBounds` | 95 |
| `crypto/group` | `FuzzArithmetic` | 51 |
| `crypto/group` | `FuzzDecode` | 407 |
| `crypto/group` | `FuzzRoots` | 576 |
| `crypto/group/portable` | `FuzzInverseRoot` | 3,972 |
| `crypto/group/scalar` | `FuzzDecode` | 4,705 |
| `crypto/knownkey` | `FuzzVerify` | 3,329 |
| `crypto/shuffle/decryption` | `FuzzDecryptionProof` | 3,502 |
| `crypto/shuffle/decryption` | `FuzzSlices` | 5,030 |
| `crypto/shuffle/shuffler` | `FuzzShuffleProof` | 2,679 |
| `crypto/shuffle/shuffler` | `FuzzSums` | 1,038 |
| `party/board` | `FuzzCertificate` | 1,047 |
| `party/board` | `FuzzRequests` | 460 |
| `party/board/gossip` | `FuzzMessage` | 2,186 |
| `party/board/ledger` | `FuzzBatch` | 2,231 |
| `party/board/logstore` | `FuzzIndex` | 55 |
| `party/board/logstore` | `FuzzOpen` | 144 |
| `party/board/timetable` | `FuzzTurnout` | 290 |
| `party/issuer` | `FuzzParseRequest` | 1,452 |
| `party/mixer` | `FuzzLoans` | 1,513 |
| `party/mixer` | `FuzzSealing` | 207 |
| `party/officer` | `FuzzCard` | 1,342 |
| `party/officer` | `FuzzElectionFile` | 1,666 |
| `party/officer` | `FuzzTime` | 2,152 |
| `party/officer` | `FuzzUnknownSettings` | 1,953 |
| `party/officer/picture` | `FuzzOrientation` | 11,483 |
| `party/officer/picture` | `FuzzPicture` | 6,688 |
| `party/registrar` | `FuzzBook` | 94 |
| `party/registrar` | `FuzzDesk` | 16 |
| `party/registrar` | `FuzzSlotFile` | 86 |
| `party/registrar` | `FuzzSlotHeading` | 90 |
| `party/registrar/bounce` | `FuzzMailbox` | 9,210 |
| `party/registrar/codepage` | `FuzzRequests` | 232 |
| `party/registrar/letter` | `FuzzLanguages` | 2,136 |
| `party/registrar/members` | `FuzzRead` | 2,082 |
| `party/registrar/members` | `FuzzSheet` | 103 |
| `party/registrar/paper` | `FuzzEnvelopes` | 2,283 |
| `party/registrar/paper` | `FuzzPapers` | 1,656 |
| `party/registrar/store` | `FuzzSearch` | 660 |
| `protocol/chunk` | `FuzzBlob` | 4,138 |
| `protocol/count` | `FuzzResult` | 5,206 |
| `protocol/count` | `FuzzShare` | 5,890 |
| `protocol/count` | `FuzzUnpack` | 4,764 |
| `protocol/election` | `FuzzCode` | 2,822 |
| `protocol/election` | `FuzzEntry` | 2,799 |
| `protocol/election` | `FuzzHostOf` | 1,666 |
| `protocol/election` | `FuzzManifest` | 1,149 |
| `protocol/election` | `FuzzNames` | 1,519 |
| `protocol/election` | `FuzzSealEntry` | 1,845 |
| `protocol/election` | `FuzzSignedEntry` | 851 |
| `protocol/election` | `FuzzVersion1Entry` | 1,396 |
| `protocol/election` | `FuzzVersion4Entry` | 1,249 |
| `protocol/record` | `FuzzAnswers` | 3,092 |
| `protocol/record` | `FuzzBundleAndPath` | 3,045 |
| `protocol/record` | `FuzzCheckpoint` | 1,483 |
| `protocol/record` | `FuzzFindReceipt` | 1,961 |
| `protocol/record` | `FuzzFork` | 2,479 |
| `protocol/record` | `FuzzNetwork` | 2,453 |
| `protocol/record` | `FuzzReceipt` | 2,852 |
| `protocol/record` | `FuzzServerAnswers` | 1,675 |
| `protocol/record` | `FuzzStandingCheckpoint` | 2,512 |
| `protocol/record` | `FuzzVersion2Answers` | 1,913 |
| `rehearsal` | `FuzzParseHosts` | 1,648 |
| `rehearsal/browser` | `FuzzHandshake` | 2,330 |
| `rehearsal/workload` | `FuzzParse` | 6,774 |
| `server/admission` | `FuzzVoterRequest` | 3,675 |
| `server/checklist` | `FuzzList` | 2,954 |
| `server/front/link` | `FuzzOutcome` | 902 |
| `server/hotstuff/catchup` | `FuzzOpen` | 2,999 |
| `server/hotstuff/simulation` | `FuzzLiars` | 1 |
| `server/hotstuff/wire` | `FuzzOneEncoding` | 4,887 |
| `server/node/savedlog` | `FuzzSavedLog` | 61 |
| `server/node/savedlog` | `FuzzSealedBlock` | 28 |
| `server/partykey` | `FuzzBackup` | 321 |
| `server/partykey` | `FuzzKeyFile` | 8,990 |
| `server/partykey` | `FuzzRing` | 4,833 |
| `server/site` | `FuzzHost` | 932 |
| `server/site` | `FuzzParseCheckLink` | 2,248 |
| `server/witness` | `FuzzEarlierHead` | 2,520 |
| `setup` | `FuzzInvitation` | 2,185 |
| `setup` | `FuzzRequests` | 1,867 |
| `setup` | `FuzzStoredGuests` | 311 |
| `transport/addressbook` | `FuzzMoves` | 3,964 |
| `transport/addressbook` | `FuzzRoster` | 102 |
| `transport/boardapi` | `FuzzReadList` | 2,102 |
| `transport/frontapi` | `FuzzStart` | 11,005 |
| `transport/relay` | `FuzzParsePage` | 1,949 |
| `transport/relay` | `FuzzPiece` | 2,363 |
| `util/tomledit` | `FuzzEdit` | 5,601 |
| `util/wal` | `FuzzSegmentHasOneEncoding` | 19,063 |
| `voter` | `FuzzIssuerAnswer` | 1,211 |
| `voter` | `FuzzOpenChallenge` | 372 |
| `voter` | `FuzzParseCheckCode` | 899 |
| `voter` | `FuzzParseRecoveryCode` | 1,060 |

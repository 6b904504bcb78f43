# Judging seals and saved states

After [the first judging of this release](judging-the-fifth-release.md), nodes began to restart from saved logs, the roll moved to the disk, mixers began to check lists by window sums, and elections gained seals and paper.
I wrote none of that code. I ran all 74 scenarios of the judge's set `standard`, and read the riskiest changes since 1a5831a6.

Outside `control`, no run lost a receipt, forked the log or gave a wrong result. Two bugs were found and fixed. **`backlog-long` and `backlog-drain` still break D52.**

## The runs

Each had cores of its own, on a machine whose other cores were busy. A few short builds shared them. Fixes came between the runs, so most did not run on the last code. None was aborted.

| code | scenario | verdict |
| --- | --- | --- |
| 5a5258cd | `held` | **Broke B11 and D49.** Two mixers could never start again, so no result came. Waiting for them also used up the hold, so the verdict wrongly named D84 and rightly the set-up. |
| | `false-fronts`, `saved-logs`, `saved-states` | held |
| d1b5609b | `held-clocks` | **Missed its set-up.** The judge watched only for lent shares, and the mixers decrypted in full. It now watches for both, as in the next row. |
| | `held-clocks`, `middle-one`, `no-mixers`, `no-mixers-strict`, `pair-cut`, `pair-long`, `pair-one-way`, `pair-pause`, `three-lost-one` | held |
| 4c99f2c7 | `cheats`, `custodians-paired`, `dripping`, `forger`, `forger-cut-two`, `held`, `liar`, `liar-cut-off`, `liar-cut-two`, `moves`, `pair-power`, `replaced`, `slow-disks`, `twin-split-4`, `twin-stale`, `withdrawal` | held |
| e86c0773 | `backlog-long` | **Broke D52, and missed its set-up.** Its roll ran out in the last 10 s of arrivals, after the dips. That roll now has 200,000 members. I did not repeat the run. |
| | `control` | It failed, as it must. |
| | `blackout`, `board-out`, `browsers`, `false-fronts`, `faults`, `forger-dead`, `halt-as-leader-dead`, `last-all`, `last-outage`, `liar-overload`, `liar-stale`, `liars-two`, `mixers`, `narrow`, `roll`, `rolling`, `splits`, `stale`, `three-lost`, `three-lost-late`, `three-stale`, `twins-two`, `two-mixers`, `within-steps` | held |
| 20a0e3bf | `backlog-drain` | **Broke D52.** |
| | `cheats`, `clocks-ghost`, `clocks-late`, `crowd-out`, `custodians`, `false-witnesses`, `halt-as-follower`, `halt-as-leader`, `held`, `last-blip`, `last-host`, `last-issuers`, `last-outage-quiet`, `liar-dead`, `middle-both`, `middle-down`, `middle-power`, `nuisance`, `pair-kill`, `pair-old-disk`, `pair-rollback`, `pair-wipe`, `saved-states`, `turns-long`, `turns-short`, `weak-close` | held |
| | three throwaway scenarios, each with one cheat | A false proof, a false shuffle in the middle and a false last shuffle all held, and the checker named the mixer. Their lists were long enough for window sums. |
| | a throwaway upgrade | It held. A poll ran on 3dc2007e's programs past 10,000 ballots, and every node was killed under load and upgraded. All 33,824 receipts held through later kills and wipes. |
| cf2051d7 | `roll`, `withdrawal` | held |

`backlog-drain`, `nuisance` and `crowd-out` are outside the set. The rest of `all` did not run, and no scenario has paper ballots.

## What the product did wrong

**A chair's direction could stop a mixer for good.** A mixer notes the closed poll, so that a restart can skip it. That note took every direction that the mixer had seen, even one that followed the close.
At each later start the mixer met that direction again in the log, called the log invalid, and ended. It needed only a mixer that was down at the close, or was restored during the hold.
The test of resuming had its direction before the close. I found this by reading, and `held` then showed it. The note now ends at the close, and `held` passes.

**Folders were synced with `fdatasync`.** Linux's `fs/ext4/fsync.c` has forced a commit for a folder only since 2023. On an older kernel, that call need not make a rename durable, so a power cut could have put back an issuer's or a mixer's older file.
This comes from reading alone, since my kernel was too new to show it. Folders have had a full sync again since d1b5609b.

**A standing crowd still takes too much of the nodes' time.** This is open. All twenty nodes shared three cores, which were full during the outage once about 7,000 devices waited, with nobody being served.

| scenario | limit a second | coming a second | waiting | served on average | in the slowest 10 s | all served after the last arrival |
| --- | --- | --- | --- | --- | --- | --- |
| `backlog-long` | 460 | 460 | 28,000 to 35,000 | 93% | 69% | 77 s |
| `backlog-drain` | 622 | 466 | 27,000 to 31,000 | 77% | 60% | 68 s |

The judge wants 80%, and that the second drains while voters keep coming, which it did not. Both had nearly the same load, and served about 430 and 480 a second. So the 93% owes much to a low measured limit.
A limit is measured once, for 10 s, and the cores' speed swung by a factor of two. The largest issuer reached 2.1 GB.

## What the judge gained

| scenario | why |
| --- | --- |
| `saved-states` | `saved-logs` never harmed a replica's files, and did not show that any saved log was used. Here all 17 nodes that have one must take at least 16,384 entries from it after a kill, and most after a power cut. Replicas' saved logs, their logs, and the roll under running nodes are then harmed. |
| `held` | Mixers and replicas are killed, wiped and rolled back under a seal. The first share was seen 0.1 s after the hold. After its first run I lengthened the hold from 70 to 110 s, having overlooked the 30 s before a last call, and made the poll shorter and lighter. |
| `held-clocks` | Every clock but one mixer's jumps past the hold, so the replicas unseal early. That mixer must wait, even after a wipe. |
| `false-fronts` | Two fronts now also tell nine lies in answer to `start` and `ready`. Members meet them in Chromium, since the judge's model of the page would show nothing about the product. |

In both runs of `cheats`, nobody named the mixer with the false proof, as before. That gap is not mended. No control shows that the checks of D84 would catch an early share.

## What I read

I found no fault in the short hashes of spent credentials, the roll's tables, the saved logs and the log's index, the checking of a block beside its votes, or the window sums.
I did not read the registrar's, the set-up's or the page's changes, or check the new curve formulas. No listed promise was weakened. These tests now ask for less, or for something else:

- A liar's first forged batches may now be checked whole, though never searched. At most half were checked before.
- An intake node may pass on ten forgeries a second, where it was one in 400 ballots. That is more below 4,000 ballots a second. `nuisance` held.
- The test that a busy mixer leaves relaying to its peers went with that behaviour.

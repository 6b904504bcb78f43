# Findings against the third release

The fourth release began with reviews, stress runs and the judge's runs of the third, at b7a05b1. These tables give each of their findings. The journal's other files
are on the design, or on bugs that testers found later, many of them in the fixes. [The judge's runs](judge-runs.md), [the simulation's](../bugs/simulation-excuses.md#the-runs),
[the random rehearsals](../random-rehearsals.md) and [the fuzzing](../fuzzing.md) show how the fixes were checked.

## The board

| finding | state |
| --- | --- |
| [The board forked after three replicas lost their data.](../../board/bugs/three-lost-disks.md) | Fixed: it stops. Ballots that only those three held are still lost. |
| [One proposal hung every replica.](../../board/bugs/batch-of-scraps.md) | Fixed. |
| [A leader that ignored followers was never deposed.](../../board/bugs/ignored-followers.md) | Fixed. |
| [A liar split the log with no partition,](../../board/bugs/liar-alone-splits-the-log.md) or [with one.](../../board/bugs/liar-and-partition-split-the-log.md) | Fixed, on five or seven replicas. |
| [A leader ordered only what was watched, or was slow on purpose.](../../board/bugs/selective-censor.md) | Fixed. |
| [Entries without a batch overloaded every replica.](../../board/bugs/entries-without-a-batch.md) | Fixed. |
| [A failed link and two dead replicas halted the poll.](../../board/bugs/left-raft-by-itself.md) | Gone with [Raft](../../board/hotstuff.md). |
| [A liar beside a dead replica halts the board.](../../board/bugs/liar-beside-a-dead-replica.md) | Gone with [Raft](../../board/hotstuff.md). |
| [A leader filled a follower's memory, or kept it catching up.](../../board/bugs/leader-fills-a-follower.md) | Fixed. |
| [Forged ballots kept the replicas busy.](../../board/bugs/forged-ballots-keep-replicas-busy.md) | Fixed. |
| [One replica held the poll open,](../../closing/bugs/leader-holds-the-poll-open.md) or [closed it early.](../../board/bugs/hoarded-endorsements.md) | Fixed. |
| [A replica signed a log that a liar had invented.](../../board/bugs/snapshot-on-one-word.md) | Fixed. A later fix to snapshots [caused another bug](../../board/bugs/retreat-from-entries-that-stand.md), which is fixed too. |
| [False snapshots for two replicas halt the board.](../../board/bugs/two-victims-of-false-snapshots.md) | Gone with [Raft](../../board/hotstuff.md). |
| [With a quorum of four, a split can take more than 30 s to end.](../../board/bugs/slow-split-with-a-quorum-of-four.md) | Gone with [Raft](../../board/hotstuff.md). |
| [Logs that were set aside filled the disk.](../../board/bugs/set-aside-logs-fill-the-disk.md) | Fixed. |
| [A lone replica panicked after a slow sync.](../../board/bugs/lone-replica-panics.md) | Fixed. |
| [A witness cosigned a head that was not on disk,](../../board/bugs/witness-head-not-on-disk.md) and [other files were trusted too soon.](../../operating/bugs/unsynced-names.md) | Fixed. |
| [A replica trusted a failed write after a restart.](../../operating/bugs/failed-write-left-in-the-cache.md) | Fixed. |
| [Two bad replicas can fork or halt the board.](../../board/two-bad-replicas.md) | Fixed under the strict quorum. |

## Outages, the close and the servers

| finding | state |
| --- | --- |
| [The service collapsed after a long outage.](../../voting/bugs/collapse-after-an-outage.md) | Fixed, but service [can still sag](../../voting/bugs/slow-service-under-a-standing-crowd.md). |
| [Members who came in time were refused as late,](../../closing/bugs/members-refused-as-late.md) also [after an extension.](../../closing/bugs/late-after-an-extension.md) | Fixed. [No deadline waits for everyone.](../../closing/no-deadline-waits-for-all.md) |
| [A machine that slept across the closing time gave no grace period.](../../closing/bugs/sleep-across-the-close.md) | Fixed. No real machine was put to sleep. |
| [A club closed its poll while its issuer signed nothing.](../../club/bugs/club-health.md) | Fixed. |
| [A rolled-back issuer signed on a second branch.](../../voting/bugs/rolled-back-issuer.md) | Fixed, at a cost in availability. |
| [A replaced machine came back every 2 s.](../../operating/bugs/replaced-machine.md) | Fixed. |
| [A move](../../operating/bugs/move-to-a-local-address.md) or [a redirect](../../operating/bugs/redirects.md) aimed nodes at their own networks. | Fixed. |
| [Pages that nobody read held up voters.](../../voting/bugs/unread-pages.md) | Fixed. |
| [Replicas stopped under a low limit on open files.](../../operating/bugs/too-few-files.md) | Fixed. |
| On Windows, [a log could not be set aside,](../../board/bugs/set-aside-on-windows.md) and [the saved log never worked.](../../operating/bugs/saved-log-on-windows.md) | Fixed. No real Windows was used. |
| [A flood holds the poll open.](../../closing/flood-holds-the-poll-open.md) | Open, with an argument. |

## The mix

| finding | state |
| --- | --- |
| [Pairs lost the list between two partners,](../../mix/bugs/lost-middle-lists.md) [kept proofs off the record,](../../mix/bugs/paired-proofs-in-the-record.md) and [the verdict hid that.](../../checking/bugs/verdict-overstates-pairs.md) | Fixed, at [a cost in time](../../voting/trials/the-fourth-release-timed.md). |
| [One restored snapshot gave a shuffle away,](../../mix/bugs/seed-with-two-inputs.md) also [with a fork.](../../mix/bugs/a-snapshot-and-a-fork.md) | Fixed. |
| [Honest custodians decrypted a fork.](../../mix/bugs/custodians-decrypted-a-fork.md) | Fixed. |
| [A damaged chunk was fetched again only after up to 30 s,](../../mix/bugs/damaged-chunk-woke-nobody.md) and [one on a bad sector](../../mix/bugs/unreadable-chunk.md) or [of a mixer's own shuffle](../../mix/bugs/mixers-own-chunk-damaged.md) never. | Fixed. |
| [One peer or mirror could hang any download, or overfill a blob.](../../mix/bugs/hung-downloads.md) | Fixed. |
| [One mixer could stall every checker.](../../checking/bugs/one-mixer-stalls-the-checker.md) | Fixed. |
| [A mixer or custodian could fill the replicas' disks.](../../mix/bugs/lists-without-end.md) | Fixed. |
| [Reissues, proofs and a roll could fill every node.](../../board/bugs/unbounded-entries.md) | Fixed, but for a roll of up to 20 million slots before the approval. |
| [An honest mixer was moved, and a cheat was not named.](../../mix/bugs/blame-in-the-chain.md) | Fixed. |
| [A mixer that did nothing kept its turn.](../../mix/bugs/a-turn-kept-by-doing-nothing.md) | Fixed. One that really downloads still keeps it. |
| [A mixer's memory after a cheat had not been measured.](../../mix/trials/a-mixers-memory-after-a-cheat.md) | Measured, with two mixers. |
| [A restored mixer can decrypt a second list,](../../mix/restored-mixer-decrypts-twice.md) and [a fork can hold one ballot.](../../mix/a-fork-of-one-ballot.md) | Open, with an argument. |
| [The last mixer can withhold the result,](../../mix/the-last-mixer-can-withhold.md) and [custodians weaken secrecy.](../../mix/custodians-and-secrecy.md) | Open, with an argument. |

## A vote's path

| finding | state |
| --- | --- |
| A group tied claim to cast [by its URLs](../../voting/bugs/intake-urls-tag-ballots.md) or [by one connection.](../../voting/bugs/shared-connection.md) | Fixed in version 4. |
| [A host changed the page for everyone, and passed the check.](../../pages/bugs/host-check.md) | Fixed. One that [picks its victims](../../pages/chosen-victims.md) is not caught. |
| [A registrar's link led an honest page to a false election.](../../pages/bugs/false-election-link.md) | Fixed. |
| [One group hid a withdrawal or correction.](../../pages/bugs/hidden-change.md) | Fixed, and [in version 5](../../voting/claims-name-changes.md) for any number of groups. |
| [Two intake nodes](../../voting/bugs/false-too-late.md) or [one replica](../../closing/bugs/unclaimed-in-grace.md) said that an open poll had closed. | Fixed. |
| [One intake node spoiled the receipt.](../../voting/bugs/spoiled-receipt.md) | Fixed. |
| One node stopped a device with [a dripping answer](../../voting/bugs/dripping-answer.md) or [a long list.](../../voting/bugs/long-lists.md) | Fixed. |
| [A slot was spent when no ballot could follow,](../../pages/bugs/spent-slot.md) and [left the member nothing.](../../pages/recovery-file.md) | Fixed. A member who [loses their secret](../../voting/lost-secret.md) still cannot vote. |
| [The command paused an early claimer in the grace period,](../../closing/bugs/command-in-the-grace-period.md) and [asked only once for the election.](../../voting/bugs/command-asked-once.md) | Fixed. |
| [Two tabs misstated which ballot counts,](../../pages/bugs/two-tabs.md) and [a locked page](../../pages/bugs/locked-with-cast-unsent.md) or [one after the close](../../pages/bugs/after-the-close.md) misled its member. | Fixed. |
| Members cast what they did not mean, after [a stall,](../../pages/bugs/stalled-cast.md) [a second tap](../../pages/bugs/second-tap.md) or [a change with no dialog.](../../pages/bugs/unseen-change.md) | Fixed. |
| The next person at a computer could see [the codes](../../pages/bugs/typed-codes.md) or [the ballot.](../../pages/bugs/ballot-left-in-view.md) | Fixed. |
| The pages were wrong about [Arabic codes,](../../pages/bugs/codes-in-arabic-files.md) [a link's language,](../../registrar/bugs/link-without-a-language.md) [the QR code's host,](../bugs/qr-host.md) [the time,](../../pages/bugs/phone-clock.md) [photographs,](../../pages/bugs/failing-photograph.md) [the place in a list,](../../pages/bugs/place-in-an-open-list.md) [servers that were well](../../pages/bugs/board-page-blames.md) and [words around a receipt.](../../checking/bugs/words-around-a-receipt.md) | Fixed. |
| False votes by [three issuers,](../../voting/unused-claims.md) [all the registrars,](../../registrar/registrars-vote-for-members.md) or [a fork and one issuer.](../../voting/fork-and-lying-issuer.md) | Open, with an argument. |
| [All the servers can match by time,](../../voting/matching-by-time.md) and [one registrar can shut a member out.](../../registrar/one-registrar-shuts-out.md) | Open, with an argument. [Other limits](../../checking/limits-of-the-design.md) have one too. |

## The roll, the help desk and the reports

| finding | state |
| --- | --- |
| [A list without its leading zeros gave every member two votes.](../../registrar/bugs/lost-zeros.md) | Fixed, since [the roll is the latest list](../../registrar/the-roll-is-the-latest-list.md). |
| [The declaration called unused credentials too few.](../../counting/bugs/stv-margin.md) | Fixed. |
| [A corrected address was put back.](../../registrar/bugs/corrections-put-back.md) | Fixed. |
| [A restored registrar replaced nothing, and let removed clerks in.](../../registrar/bugs/restored-registrar.md) | Fixed. |
| [Members were mailed one another's codes.](../../registrar/bugs/slot-file-of-another-draw.md) | Fixed. |
| [Joining waited for ever, and could not turn a late list down.](../../operating/bugs/join-dead-ends.md) | Fixed. |
| [A second mailing began at the top each time,](../../registrar/bugs/mailing-again-restarts.md) and [two dead addresses got no letters.](../../registrar/bugs/two-dead-addresses.md) | Fixed. |
| [`officer extend` confirmed a time that was not in force.](../../closing/bugs/extension-not-in-force.md) | Fixed. |
| [A strike that was only asked for was treated as made.](../../registrar/bugs/strike-that-is-only-asked.md) | Fixed. |
| The help desk [said false things](../../registrar/bugs/desk-false-statements.md) and [lost work.](../../registrar/bugs/desk-lost-work.md) | Fixed. |
| [Damage to the registrar's database changed a member.](../../registrar/bugs/registrar-log-damage.md) | Fixed. [Damage after a crash](../../registrar/bugs/damaged-log-after-a-crash.md) is now refused. |
| [A killed `roll slots` left the slots in a hidden file.](../../registrar/bugs/slots-in-a-hidden-file.md) | Fixed. |
| [A member list's formulas and empty lines were misread,](../../registrar/bugs/member-list-formula-and-empty-lines.md) and [a small election file took 1 GB.](../../operating/bugs/unknown-settings.md) | Fixed. |
| [An export could not go on after a full disk.](../../checking/bugs/export-after-a-full-disk.md) | Fixed. |
| [The declaration counted blank papers as blank ballots.](../../counting/bugs/blank-papers.md) | Fixed. |

## The checks themselves

| finding | state |
| --- | --- |
| [`make test` failed on a fresh machine.](../bugs/tools-in-the-tree.md) | Fixed. |
| The rehearsal [hung on a cheat](../bugs/rehearsal-hang-on-a-cheat.md) or [on a pause,](../bugs/rehearsal-lost-pause.md) and [reported a false fork.](../bugs/rehearsal-false-fork.md) | Fixed. |
| [The rehearsal](../bugs/rehearsal-excuses.md) and [the simulation](../bugs/simulation-excuses.md) excused too much. | Fixed. |
| [The test of the relay misses its limit at full size.](../../mix/bugs/urgent-loans.md) | Open. It is a miss of speed on simulated links. |
| [Seven failures were never explained.](../random-rehearsals.md#failures-that-were-never-explained) | Five were tried again, and none recurred. |

# Findings against the third release

The fourth release began with reviews, stress runs and the judge's runs of the third, at b7a05b1. These tables give each of their findings. The journal's other files
are on the design, or on bugs that testers found later, many of them in the fixes. [The judge's runs](judge-runs.md), [the simulation's](simulation-excuses.md#the-runs),
[the random rehearsals](random-rehearsals.md) and [the fuzzing](fuzzing.md) show how the fixes were checked.

## The board

| finding | state |
| --- | --- |
| [The board forked after three replicas lost their data.](three-lost-disks.md) | Fixed: it stops. Ballots that only those three held are still lost. |
| [One proposal hung every replica.](batch-of-scraps.md) | Fixed. |
| [A leader that ignored followers was never deposed.](ignored-followers.md) | Fixed. |
| [A liar split the log with no partition,](liar-alone-splits-the-log.md) or [with one.](liar-and-partition-split-the-log.md) | Fixed, on five or seven replicas. |
| [A leader ordered only what was watched, or was slow on purpose.](selective-censor.md) | Fixed. |
| [Entries without a batch overloaded every replica.](entries-without-a-batch.md) | Fixed. |
| [A failed link and two dead replicas halted the poll.](left-raft-by-itself.md) | Gone with [Raft](hotstuff.md). |
| [A liar beside a dead replica halts the board.](liar-beside-a-dead-replica.md) | Gone with [Raft](hotstuff.md). |
| [A leader filled a follower's memory, or kept it catching up.](leader-fills-a-follower.md) | Fixed. |
| [Forged ballots kept the replicas busy.](forged-ballots-keep-replicas-busy.md) | Fixed. |
| [One replica held the poll open,](leader-holds-the-poll-open.md) or [closed it early.](hoarded-endorsements.md) | Fixed. |
| [A replica signed a log that a liar had invented.](snapshot-on-one-word.md) | Fixed. A later fix to snapshots [caused another bug](retreat-from-entries-that-stand.md), which is fixed too. |
| [False snapshots for two replicas halt the board.](two-victims-of-false-snapshots.md) | Gone with [Raft](hotstuff.md). |
| [With a quorum of four, a split can take more than 30 s to end.](slow-split-with-a-quorum-of-four.md) | Gone with [Raft](hotstuff.md). |
| [Logs that were set aside filled the disk.](set-aside-logs-fill-the-disk.md) | Fixed. |
| [A lone replica panicked after a slow sync.](lone-replica-panics.md) | Fixed. |
| [A witness cosigned a head that was not on disk,](witness-head-not-on-disk.md) and [other files were trusted too soon.](unsynced-names.md) | Fixed. |
| [A replica trusted a failed write after a restart.](failed-write-left-in-the-cache.md) | Fixed. |
| [Two bad replicas can fork or halt the board.](two-bad-replicas.md) | Fixed under the strict quorum. |

## Outages, the close and the servers

| finding | state |
| --- | --- |
| [The service collapsed after a long outage.](collapse-after-an-outage.md) | Fixed, but service [can still sag](slow-service-under-a-standing-crowd.md). |
| [Members who came in time were refused as late,](members-refused-as-late.md) also [after an extension.](late-after-an-extension.md) | Fixed. [No deadline waits for everyone.](no-deadline-waits-for-all.md) |
| [A machine that slept across the closing time gave no grace period.](sleep-across-the-close.md) | Fixed. No real machine was put to sleep. |
| [A club closed its poll while its issuer signed nothing.](club-health.md) | Fixed. |
| [A rolled-back issuer signed on a second branch.](rolled-back-issuer.md) | Fixed, at a cost in availability. |
| [A replaced machine came back every 2 s.](replaced-machine.md) | Fixed. |
| [A move](move-to-a-local-address.md) or [a redirect](redirects.md) aimed nodes at their own networks. | Fixed. |
| [Pages that nobody read held up voters.](unread-pages.md) | Fixed. |
| [Replicas stopped under a low limit on open files.](too-few-files.md) | Fixed. |
| On Windows, [a log could not be set aside,](set-aside-on-windows.md) and [the saved log never worked.](saved-log-on-windows.md) | Fixed. No real Windows was used. |
| [A flood holds the poll open.](flood-holds-the-poll-open.md) | Open, with an argument. |

## The mix

| finding | state |
| --- | --- |
| [Pairs lost the list between two partners,](lost-middle-lists.md) [kept proofs off the record,](paired-proofs-in-the-record.md) and [the verdict hid that.](verdict-overstates-pairs.md) | Fixed, at [a cost in time](the-fourth-release-timed.md). |
| [One restored snapshot gave a shuffle away,](seed-with-two-inputs.md) also [with a fork.](a-snapshot-and-a-fork.md) | Fixed. |
| [Honest custodians decrypted a fork.](custodians-decrypted-a-fork.md) | Fixed. |
| [A damaged chunk was fetched again only after up to 30 s,](damaged-chunk-woke-nobody.md) and [one on a bad sector](unreadable-chunk.md) or [of a mixer's own shuffle](mixers-own-chunk-damaged.md) never. | Fixed. |
| [One peer or mirror could hang any download, or overfill a blob.](hung-downloads.md) | Fixed. |
| [One mixer could stall every checker.](one-mixer-stalls-the-checker.md) | Fixed. |
| [A mixer or custodian could fill the replicas' disks.](lists-without-end.md) | Fixed. |
| [Reissues, proofs and a roll could fill every node.](unbounded-entries.md) | Fixed, but for a roll of up to 20 million slots before the approval. |
| [An honest mixer was moved, and a cheat was not named.](blame-in-the-chain.md) | Fixed. |
| [A mixer that did nothing kept its turn.](a-turn-kept-by-doing-nothing.md) | Fixed. One that really downloads still keeps it. |
| [A mixer's memory after a cheat had not been measured.](a-mixers-memory-after-a-cheat.md) | Measured, with two mixers. |
| [A restored mixer can decrypt a second list,](restored-mixer-decrypts-twice.md) and [a fork can hold one ballot.](a-fork-of-one-ballot.md) | Open, with an argument. |
| [The last mixer can withhold the result,](the-last-mixer-can-withhold.md) and [custodians weaken secrecy.](custodians-and-secrecy.md) | Open, with an argument. |

## A vote's path

| finding | state |
| --- | --- |
| A group tied claim to cast [by its URLs](intake-urls-tag-ballots.md) or [by one connection.](shared-connection.md) | Fixed in version 4. |
| [A host changed the page for everyone, and passed the check.](host-check.md) | Fixed. One that [picks its victims](chosen-victims.md) is not caught. |
| [A registrar's link led an honest page to a false election.](false-election-link.md) | Fixed. |
| [One group hid a withdrawal or correction.](hidden-change.md) | Fixed, and [in version 5](claims-name-changes.md) for any number of groups. |
| [Two intake nodes](false-too-late.md) or [one replica](unclaimed-in-grace.md) said that an open poll had closed. | Fixed. |
| [One intake node spoiled the receipt.](spoiled-receipt.md) | Fixed. |
| One node stopped a device with [a dripping answer](dripping-answer.md) or [a long list.](long-lists.md) | Fixed. |
| [A slot was spent when no ballot could follow,](spent-slot.md) and [left the member nothing.](recovery-file.md) | Fixed. A member who [loses their secret](lost-secret.md) still cannot vote. |
| [The command paused an early claimer in the grace period,](command-in-the-grace-period.md) and [asked only once for the election.](command-asked-once.md) | Fixed. |
| [Two tabs misstated which ballot counts,](two-tabs.md) and [a locked page](locked-with-cast-unsent.md) or [one after the close](after-the-close.md) misled its member. | Fixed. |
| Members cast what they did not mean, after [a stall,](stalled-cast.md) [a second tap](second-tap.md) or [a change with no dialog.](unseen-change.md) | Fixed. |
| The next person at a computer could see [the codes](typed-codes.md) or [the ballot.](ballot-left-in-view.md) | Fixed. |
| The pages were wrong about [Arabic codes,](codes-in-arabic-files.md) [a link's language,](link-without-a-language.md) [the QR code's host,](qr-host.md) [the time,](phone-clock.md) [photographs,](failing-photograph.md) [the place in a list,](place-in-an-open-list.md) [servers that were well](board-page-blames.md) and [words around a receipt.](words-around-a-receipt.md) | Fixed. |
| False votes by [three issuers,](unused-claims.md) [all the registrars,](registrars-vote-for-members.md) or [a fork and one issuer.](fork-and-lying-issuer.md) | Open, with an argument. |
| [All the servers can match by time,](matching-by-time.md) and [one registrar can shut a member out.](one-registrar-shuts-out.md) | Open, with an argument. [Other limits](limits-of-the-design.md) have one too. |

## The roll, the help desk and the reports

| finding | state |
| --- | --- |
| [A list without its leading zeros gave every member two votes.](lost-zeros.md) | Fixed, since [the roll is the latest list](the-roll-is-the-latest-list.md). |
| [The declaration called unused credentials too few.](stv-margin.md) | Fixed. |
| [A corrected address was put back.](corrections-put-back.md) | Fixed. |
| [A restored registrar replaced nothing, and let removed clerks in.](restored-registrar.md) | Fixed. |
| [Members were mailed one another's codes.](slot-file-of-another-draw.md) | Fixed. |
| [Joining waited for ever, and could not turn a late list down.](join-dead-ends.md) | Fixed. |
| [A second mailing began at the top each time,](mailing-again-restarts.md) and [two dead addresses got no letters.](two-dead-addresses.md) | Fixed. |
| [`officer extend` confirmed a time that was not in force.](extension-not-in-force.md) | Fixed. |
| [A strike that was only asked for was treated as made.](strike-that-is-only-asked.md) | Fixed. |
| The help desk [said false things](desk-false-statements.md) and [lost work.](desk-lost-work.md) | Fixed. |
| [Damage to the registrar's database changed a member.](registrar-log-damage.md) | Fixed. [Damage after a crash](damaged-log-after-a-crash.md) is now refused. |
| [A killed `roll slots` left the slots in a hidden file.](slots-in-a-hidden-file.md) | Fixed. |
| [A member list's formulas and empty lines were misread,](member-list-formula-and-empty-lines.md) and [a small election file took 1 GB.](unknown-settings.md) | Fixed. |
| [An export could not go on after a full disk.](export-after-a-full-disk.md) | Fixed. |
| [The declaration counted blank papers as blank ballots.](blank-papers.md) | Fixed. |

## The checks themselves

| finding | state |
| --- | --- |
| [`make test` failed on a fresh machine.](tools-in-the-tree.md) | Fixed. |
| The rehearsal [hung on a cheat](rehearsal-hang-on-a-cheat.md) or [on a pause,](rehearsal-lost-pause.md) and [reported a false fork.](rehearsal-false-fork.md) | Fixed. |
| [The rehearsal](rehearsal-excuses.md) and [the simulation](simulation-excuses.md) excused too much. | Fixed. |
| [The test of the relay misses its limit at full size.](urgent-loans.md) | Open. It is a miss of speed on simulated links. |
| [Seven failures were never explained.](random-rehearsals.md#failures-that-were-never-explained) | Five were tried again, and none recurred. |

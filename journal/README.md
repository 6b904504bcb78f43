# The journal

Each file records one design decision or one bug: how it showed, its cause, the fix, its test, what it cost, and what failed. A file says what was true when it was written,
so it can name a test or a figure that has since been replaced. The [documents](../README.md#documentation) give the present state, and the README lists the [bugs that are open](../README.md#known-issues).

Language models wrote the code and the journal. Every "tester", "review" and "second reader" here is a model too, and "I" is whichever model wrote the file.
"The brief" is the request to which Hustings was built. It is not in the repository, but the judge's list of promises, `judge/PROMISES.md`, gives what it demands.

## Start here

| decision | file |
| --- | --- |
| How the board agrees on one log | [One published protocol](hotstuff.md) |
| How a member gets an anonymous credential | [What a credential costs](credentials.md) |
| How the servers take a rush | [Five requests](five-requests.md), [fronts](fronts.md), [the waiting room](waiting-room.md) |
| How ballots are shuffled and opened | [The shuffle proof](shuffle-proof.md), [the decryption](decryption-proof.md), [the critical path](critical-path.md) |
| How a member checks their vote | [The check after the cast](check-after-the-cast.md) |
| What the design cannot do | [Its limits](limits-of-the-design.md), [promises that were narrowed](narrowed-promises.md) |

## Decisions of the seventh release

| area | files |
| --- | --- |
| a club's and a registrar's data | [one journal](one-journal-in-place-of-restores.md), [the club](a-club-is-a-cache.md), [the registrar](registrar-journal.md), [a trial from outside](trying-the-registrar-from-outside.md) |
| the close | [the rule](closing-rule.md), [test votes](test-votes-close-the-poll.md), [stamps](stamps-at-the-door.md), [lost keys](lost-keys.md), [a motion's words](a-motion-reworded-in-the-poll.md), [a clock put back](a-clock-put-back.md), [what it costs](what-the-new-close-costs.md) |
| lists and mirrors | [questions about columns](questions-about-columns.md), [faults of a transport](transport-is-not-the-record.md) |
| the voting page | [the check code](one-place-for-the-check-code.md), [five screens](five-screens.md), [pages that contradicted the close](pages-that-contradicted-the-close.md) |
| faults | [the judge's runs](judging-the-seventh-release.md), [a narrow link](refusals-filled-a-narrow-link.md), [a power cut on two cores](torn-on-two-cores.md) |
| older polls | [taking no votes for them](retiring-older-versions.md) |

## Decisions of the fifth release

| area | files |
| --- | --- |
| the close and the mix | [absences that added up](absences-added-up.md), [the mixers' deadline](a-turn-kept-by-doing-nothing.md#the-traffic-clock-is-gone), [the critical path](critical-path.md), [window sums](window-sums.md), [encoding without roots](encoding-without-roots.md), [many boxes](many-boxes.md), [lists by column](lists-by-column.md), [a second reading](mix-second-reading.md), [processor time](processor-time-of-the-mix.md), [hops by halves](hops-by-halves.md), [their second reading](halves-second-reading.md), [a second reading of sums and roots](sums-second-reading.md) |
| measuring the rush | [cheap devices, and what a connection costs](cheap-devices.md), [what a new device costs](what-a-device-costs.md), [the release timed on one machine](fifth-release-on-one-machine.md) |
| a vote | [the check after the cast](check-after-the-cast.md), [claims that name changes](claims-name-changes.md), [shared devices](shared-or-own-device.md), [boxes with few ballots](thin-boxes.md), [a second trial of the page](voting-page-second-test.md), [no group on both sides](two-sides.md), [five requests](five-requests.md), [the waiting room](waiting-room.md), [what a waiting device costs](what-a-waiting-device-costs.md), [a crowd at a bounded cost](a-crowd-at-bounded-cost.md), [a wait by stage](a-voters-wait-by-stage.md), [handshakes for nobody](handshakes-for-nobody.md) |
| the board | [one published protocol](hotstuff.md), [how it was checked](hotstuff-checks.md), [a second reading](hotstuff-second-reading.md), [what linking it found](hotstuff-linking.md), [liars and faults on real processes](hotstuff-on-real-processes.md), [one test for many batches](one-test-for-many-batches.md), [one beat for all its clients](one-beat.md), [the judge on the whole release](judging-the-fifth-release.md), [on seals and saved states](judging-seals-and-saved-states.md), [and on the final code](judging-the-final-code.md) |
| operating | [three parties, and one command for a group](three-parties.md), [the officer's page and the image](officers-page.md), [consent](silence-is-not-consent.md), [a club's anchor](club-anchor.md), [custodians](choosing-custodians.md), [a trial of these](trying-the-operators-fixes.md) |
| the whole at size | [60 million members](sixty-million.md), [30,000 devices a second](rush-on-separate-machines.md) |
| the roll | [a node's memory and restart at 60 million](state-of-sixty-million.md), [the latest list](the-roll-is-the-latest-list.md), [swapped namesakes](namesakes-swapped.md), [migrating in ranges](a-migration-in-ranges.md), [its limit](unbounded-entries.md#the-limit-is-in-the-manifest), [bounces](bounces.md), [a trial of lists and bounces](trial-of-lists-and-bounces.md), [the help desk](desk-search.md), [a registrar of 60 million](a-registrar-of-sixty-million.md), [lost codes, sign-in and reminders](code-pages.md), [an outage of sign-in](sign-in-outage.md) |
| counting | [a contest's own rules](a-contests-own-rules.md), [Meek](meek-by-routes.md), [ERS97](ers97-falling-quota.md), [the second checker](second-count.md) |
| paper and the meeting | [one seal](the-seal.md), [paper ballots](paper-ballots.md), [lost paper votes](lost-paper-votes.md) |
| on real machines | [the board and the mix at 6 million](fifth-mix-on-separate-machines.md), [the mix beside the fourth release](the-mix-beside-the-fourth.md), [the tail of the mix](the-tail-of-the-mix.md), [the final code at size](the-final-code-at-size.md), [mixers called too soon](mixers-called-too-soon.md) |
| the code | [rules, headers and the network's place](code-for-a-reader.md), [plain words](plain-words.md), [in letters too](letters-in-plain-words.md), [faster tests](the-tests-in-six-minutes.md), [two harnesses](two-fault-harnesses.md), [a second reading of the last changes](last-changes-second-reading.md), [the shorter manual](a-shorter-manual.md) |

## Earlier decisions that still stand

| area | files |
| --- | --- |
| arithmetic | [ristretto255](arithmetic.md), [AVX2](avx2.md), [credentials](credential-arithmetic.md), [packing marks](packing.md) |
| the mix | [the banded proof](banded-shuffle.md), [its masks](proof-masks.md), [a mixer's restarts](mixer.md), [moving the lists](relay.md), [transfers](transfers.md) |
| the servers | [the replica](board.md), [the issuer](issuer.md), [witnesses](witnesses.md), [outages](outages.md), [floods](floods.md), [moves](moves.md) |
| the election | [classes](classes.md), [changes during a poll](changes-during-a-poll.md), [margins](margins.md), [joining](joining.md) |
| members | [the voting page](voting-page.md), [its hosts](hosting.md), [member lists](member-lists.md), [the help desk](help-desk.md) |
| checking | [the checker](checker.md), [the second checker](second-checker.md), [power cuts](power-cuts.md), [fuzzing](fuzzing.md), [random rehearsals](random-rehearsals.md) |

Most other files are about one bug each. [The findings against the third release](findings-against-the-third-release.md) lists those that the fourth release dealt with.

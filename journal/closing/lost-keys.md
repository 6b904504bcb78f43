# No lost key leaves saved ballots uncounted

## The problem

A stress test saved 12 ballots, deleted one party's key with its backup, and waited 110 s past the closing time. Three cases never gave a result: the officer's key in a poll with paper,
a registrar's key in such a poll, and the officer's key with three of five issuers. No paper had been returned. The runbook said of each that the poll would still be counted.
The log could not be unsealed without the officer's papers entry, which needed every registrar's attestation, and only the officer could end a poll that an outage held open.

A fourth case, three lost mixers of seven, must stay without a result. Whatever could decrypt then would also break secrecy.

## The decision

- The attestations fix the papers by a hash, so the officer's signature added nothing but a way to lose them. Any registrar may now publish, and the last `paper attest` does.
  The price is that the registrars alone can add papers, where it took the officer too, and that nobody gets a pause between the last attestation and the publishing. `preview` and the question say so.
- After `papers_by`, the replicas sign an unseal entry with a flag. The flag is signed, so signatures for one kind of unsealing cannot serve for the other.
- That result has online totals, and no winner or stage. Empty lists make an older reader fail, where a flag beside the usual winners would have been missed.
- After `end_by`, the replicas sign an end of their own.

## Options that were rejected

| option | why not |
| --- | --- |
| Count the online ballots as the result | A registrar sees the papers before anyone sees the online votes, and could drop papers that it dislikes by keeping silent. It can still void the outcome, but not choose it. |
| Count the part of the papers that is on the record | Piles are sorted by their marks, so whoever stops publishing chooses which votes count. |
| Let a majority of the registrars attest | Most elections have one or two, and the return codes rest on all of them. |
| Mend version 6 | Its checkers refuse an unseal entry without whole papers. The runbook now says what is lost. |
| An unsigned papers entry | Only claims and ballots are unsigned, and every queue treats those as voters' entries. |
| Date the close in the log | A poll without a grace period has no reports, and replicas would have to agree on a second. Each replica already notes when it saw the close, and only its own signature rests on that. |

## Which clock

The first plan counted from the manifest's closing time. That is wrong in three ways, and each is now a planted bug of `TestNoLostKeyLeavesBallotsUncounted`.

- An extension or a hold would use up the time. The deadline follows both, and a mixer's note of the closed poll now keeps the closing time, which a stop erases from the summary.
- An outage that lasts until `end_by` would leave no time at all, since envelopes are marked only after the close. So a replica also counts from the close that it saw.
  Mixers check only what the log shows, which is never later.
- A club whose machine was off for three weeks would give up its papers in the first second after its start, as the officer sat down to enter them. So a replica must have run for a day.
- That day first counted from the start of the process. A laptop that slept over the deadline, or a board that came back from a long outage, then still gave up the papers at once, and so did a clock that jumped ahead. So an absence of over an hour now begins the day again.
  A board whose majority restarts every night therefore never acts on either limit, which the guides state.

A stop does not bring the papers' deadline forward, since postal voters were told the announced time, and mixers cannot date a stop. It does bring the replicas' end forward,
or a meeting whose file gave a closing time a year away would wait for that year.

# Three entries in a row

A poll of 1,000 took 1.3 s from the close to a verified result. The design review put nearly all of that down to 18 entries that follow one another: seven attempts, seven completions, three rounds of slices and the result.
A meeting waits for this number after every motion.

## What the trace showed

The first guess was wrong. With the entries cut to four, the same poll took 1.5 s. The waits for the log had been hiding three timers, and the timers were the larger part.

| wait | length | cause | change |
| --- | --- | --- | --- |
| Mixers saw the close late. | up to 500 ms | A reader pauses between checkpoints while the poll is open, and a stopped poll still counted as open. | There is no pause after a stop, and one of 100 ms in a small poll or one without a grace period. |
| Replicas learnt of a list late. | up to 670 ms | The pause between two reads of a feed is sized for the link, and a node that has fetched little takes its link for 2.6 Mbit/s. | The server now lets news gather, and answers at once for a hint. A token bucket keeps the old rate of reads. |
| A chunk was refused as a repeat. | 250 ms or more | After a few indexes, a node asked for only 8 KiB of the next chunk. The sender took that for a slow link, and sent it to one node only. | The window still counts 8 KiB, but the request asks for a whole piece. |

A window now also grows fivefold in a round trip where it used to double, and a list's index comes with the feed. Both are meant for distant machines, and one machine cannot show their gain.

## The entries

**Seeds are derived.** A seed was random and sealed in the attempt, so a mixer could shuffle only once that was logged. It is now an HMAC of the statement under the sealing key, and the attempt is logged beside the work.
A lying board could always replay a logged attempt, so this gives it nothing new. But three guards had leant on the log.

- The proof's pin and the stored output now go by the seed's name.
- A seed that a fault has spoiled is noted in the key folder, since a board that logs nothing would never advance the attempt's number.
- A mixer begins no second attempt until the log has ended the first.

A restart can give one number to two inputs before either is logged. Their seeds are unrelated, so the rehearsal and the judge now name an attempt by its seed too.

Two existing tests caught faults in the first version. The limit on guesses counted an attempt at the moment when it was logged, which made the mixer abandon its seventh at once.
And a mixer that restarted after a cheat, with its attempt not yet logged, guessed on the cheat's list again. It now checks the logged shuffles first.

**Completions go in runs.** A replica signed for a completion's lists only after the input was logged, which kept the completions in single file. The review proposed one certificate for a whole run.
That needs someone to gather the run, and to choose how long to wait for it. Instead each completion keeps its own certificate, and the ledger voids one whose input is not logged. All mixers send to the same replica, whose batches keep their order,
so it sends each completion as soon as it has sent the one before. If that replica is down, they go in single file as before. Version 6 keeps the old rule, since replicas of two releases must void the same batches.

A mixer now submits its completion at once, so that entry can overtake its own abandon entry. The board's refusal of the loser takes two replicas and a round of agreement, and one run with a dead replica lost 1.8 s at that point.
A mixer now goes on as soon as its own view shows the outcome. Three further runs had no such gap.

**Short lists are decrypted in full.** That saves two entries, and adds 32 bytes a ballot for each mixer to the record. The limit was first one chunk, or 32,768 ballots.
But with 20,000 the replicas then spent 0.45 to 0.55 s on the seven decryptions, which is more than the entries cost. It became 4,096, and [went back](warm-links.md) once distant machines had been timed.

**No proof waits behind another.** While an earlier proof is missing, replicas and checkers check the later ones from their previews. Each list is then weighed twice, on cores that would be idle.

## What each change gained

Each row includes those above it. These are seconds for 1,000 ballots, in three turns on one machine of 32 cores, which waited for its host a quarter to a third of the time. All nodes together took 9 to 13 processor seconds in every row.

| code | runs | median |
| --- | --- | --- |
| before | 1.35, 1.12, 1.35 | 1.35 |
| no pause after a stop | 1.21, 1.12, 1.09 | 1.12 |
| whole pieces, and hints at once | 0.79, 0.96, 0.74 | 0.79 |
| faster windows, and derived seeds | 0.82, 0.88, 0.82 | 0.82 |
| runs of completions | 0.75, 1.20, 0.85 | 0.85 |
| short lists in full | 0.82, 1.21, 0.73 | 0.82 |

**In that sitting the timers were the whole gain.** An entry takes only 30 to 50 ms there, and the nodes' work fills the time that the entries left free. In the last row's quicker runs,
the seven hops took 0.4 to 0.5 s, the last proof and its entry 0.16 s, and the decryptions, the count and the result 0.18 s. A hop's arithmetic takes 3.5 ms, and 3.7 ms more for its tables. The profile of the rest is flat: requests, files and the scheduler.
One of the slow runs lost 0.3 s to a pause that had begun just before the stop, which led to the shorter pause of a small poll.

The final code then took turns with the sixth release on a quieter machine of 32 cores, which waited for its host 3% to 11% as long as it worked.

| ballots | sixth release | processor seconds | final code | processor seconds | ratio of medians |
| --- | --- | --- | --- | --- | --- |
| 1,000 | 1.13, 1.05, 0.98, 1.09, 1.08, 1.00 | 7.4 to 8.8 | 0.54, 0.50, 0.50, 0.49, 0.54, 0.50 | 7.3 to 7.8 | 0.47 |
| 20,000 | 2.17, 2.00, 2.05 | 40 to 42 | 1.84, 2.03, 1.96 | 38 to 40 | 0.96 |

The hops of 1,000 ballots end at 0.30 s, against 0.35 s before. The completions now follow the last proof by 0.03 s, where they took 0.15 to 0.48 s, and the result follows them by 0.12 s, where it took 0.20 to 0.44 s.
With 20,000 ballots, the 20 nodes keep about 20 of the cores busy throughout, so one machine is bound by its processors.

Fewer entries should tell most between distant machines, where each takes several round trips. These runs do not show that, nor what it gains to check proofs behind a missing one.

## Not built

| idea | why not |
| --- | --- |
| A completion that stands for its own attempt | It would save only the part of one entry that outlasts the last mixer's proof, and would change the record. |
| More streaming of shares and slices | Mixers already lend each chunk of shares, and hint at each chunk of a slice, as they make it. |
| Putting a slow mixer first | In both runs of six million on crowded machines, the slow mixer's cores were full from the close to its shares. No order shortens that. |

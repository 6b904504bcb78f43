# One journal in place of every restore

## The problem

A club or a registrar confirmed facts that one folder held. After a restore it guessed what that folder had forgotten, with anchors, counts of commits, saved corrections, pauses and questions. Eleven of the sixth release's expected failures had this one cause, among them a second vote, a cancelled paper that counted, and a second result. Each round of guessing had mended some cases and opened others, because an old copy has the same inputs as an honest one.

## What was chosen

Each fact goes into a series of numbered objects before it is confirmed, and the folder is a cache. A store has to do only one hard thing, which is to create a name once. That one call is both the write and the fence.

| option | why not |
| --- | --- |
| A head object, updated by compare-and-swap | It takes two writes for each fact, and a folder has no such call. |
| A lease | It needs clocks, and a paused machine outlives its lease without knowing. |
| The replicas as a registrar's store | Two copies could split five replicas, so it needs a second agreement. Rivals would also hold members' data that nobody could make them erase. |
| A storage server of our own | It is one more server to secure, and a share or a bucket does its job. |
| Shipping SQLite's log in the background | It confirms first and copies later, which is the fault itself. |
| The backup's stick as the default place | The guides lock that stick away, it would hold the list beside the list's key, and FAT cannot create a name atomically. |
| A lock and a rule on empty files, to allow FAT | Locks do not span machines on every share, so one copy could overwrite another's segment. Such file systems are refused. |

## What changed while it was built

**A move copies objects, and writes no new base.** The first design had each party write its whole state to the new place, and end the old journal with a last segment. That needs a hook in each party, and makes every stored position void. Copying knows nothing of the contents. Deleting the old objects then frees their numbers for a stale writer, but erasure has the same hole, and its cure serves both: a tombstone under a fixed name, which a writer looks for after each create. It costs one small read for each write.

**Readers need the tombstone too.** A stale writer can leave an unconfirmed segment in the old place that chains correctly. A reader that applied it would later be told that the journal had lost data. So a reader looks between fetching and applying. Planting the opposite order fails the random test.

**A writer takes its segment back only after an erasure.** After a move, another copy may already have built on that segment, and deleting it would leave a gap.

**Each write also fetches the segment before it.** The design checked for a gap only at a start. A share that went back to a snapshot under a running club then had the next number free, so the club confirmed ballots into a journal that could not be read, and a twin could write beside it. The fetch runs beside the create, so it adds a request and no wait.

**Generations.** A journal that goes from a machine to a disk and back would meet its own tombstone. Numbering each stay avoids that without ever deleting a tombstone.

**A club has two locators.** One key for both of its journals was the first idea, but erasing the roll would then have destroyed the log's journal as well.

**A first guess at "the old place is still whole" was wrong.** A resumed move looked for segment 0, but a registrar that has not imported yet has none. An object of its own now says so.

**Credentials are stored with the locator.** Reading them from the environment at each start would have meant a change to every service file, and a desk that fails after a reboot.

## How it is tested

`TestRandomHistoriesLoseNothing` runs three writers and two movers on a fake clock, over stores that drop requests, lose replies and deliver late. All are killed at random, and writers go back to old copies. 1,500 histories lost nothing, and five planted bugs each fail the default 100. At first the writers never paused for as long as a move takes, and one of those bugs was caught only by luck.

SeaweedFS 4.18 takes about five seconds for each race of three writers, because the losers poll for a lock. Its test therefore has two races, and the folder and the fake bucket have twenty. No hosted bucket was tried.

The fuzzer found at once that JSON silently changes a folder's name that is not UTF-8, so that a locator would have led nowhere. Such a place is now refused.

`TestNothingConfirmedIsForgotten` was written from the command line alone, and its ledger was first tried against the sixth release with no faults. The design asked for `rapid`, but shrinking is of no use when one history takes a minute, so it deals its troubles from shuffled decks, and every seed meets each of them. A race is not left to chance: the bucket holds one copy's write until a twin has confirmed a fact of its own. All three faults that it showed at first were in the test, which took a right refusal for a failure. One was "you have already voted", after the test had killed a command just after its success.

The planted bugs show as follows.

| bug | at a club | at a registrar |
| --- | --- | --- |
| confirming early | a journal with a broken chain | a corrected address is gone |
| overwriting | a journal with a broken chain | a twin's clerk is gone |
| taking "exists" for success | a credential whose claim is not in the log | two envelopes get one number |

Overwriting is planted above the store, since the check at each start catches a store that overwrites.

## What it costs

The aims, with a store that takes 50 ms a write, were 200 voters and 1,000 mails a second. The measurement delays reads too, so each write with its look for the tombstone takes 100 ms. It ran on three shared cores, in turn with 6a4adab5, and not in a sandbox of its own.

| club | mails a second | median wait at 200 voters a second | p99 | the club's processor time for a voter | stolen in each run |
| --- | --- | --- | --- | --- | --- |
| 6a4adab5 | 4,980, 4,569, 4,390 | 84, 87, 87 ms | 109, 268, 113 ms | 1.8, 2.0, 2.1 ms | under 0.1 s |
| local | 6,289, 6,994, 6,597 | 86, 89, 87 ms | 111, 114, 111 ms | 2.1, 2.2, 2.1 ms | under 0.1 s |
| 50 ms | 2,156, 2,149, 2,137 | 429, 436, 433 ms | 650, 720, 683 ms | 1.7, 1.7, 1.7 ms | under 0.1 s |

Against 6a4adab5, a local journal mails 1.44 times as fast, probably because outcomes are now stored in batches, and adds nothing to the median wait. The slow store halves the mailing and makes the wait five times as long, but serves every voter, because one segment holds all the entries that have gathered since the last.

An earlier set of three, before stamps and before each write fetched the segment before it, gave 2,081 to 2,174 mails a second and medians of 438 to 454 ms with the slow store, so that fetch costs no time. One of its local runs had a p99 of 503 ms, which was not traced. The S3 client and the journal's other code made the program about 8 MB larger, of 70.

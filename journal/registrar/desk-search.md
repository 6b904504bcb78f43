# The help desk's search, and what it says

**The problem.** A tester searched for `417`, `obrien`, `Smi`, `LS11AA` and `王`, and found nobody. The index held whole words as they were written.

**The choice.** The index now holds terms that our own function makes from a row: each word's parts, the word without its punctuation, a postcode without its space, and each Chinese character.
A search asks for whole terms first, and then for names that begin so. All figures are from one run on one core, with 3 million generated members.

| tried | result |
| --- | --- |
| The old index | Made in 27 and 31 s. |
| SQLite's prefix queries on every term | `str` took 4.4 s, and a whole address 5.2 s, since SQLite reads every match of a prefix before it gives the first. |
| Prefix queries only on a marked copy of each name | `Smi`, which 1% share, takes 72 ms, and a whole address 195 ms. Kept. |
| Filling the index in one statement | It ran out of memory in the test that allows 10 MiB, because of a buffer of 16 MiB. I first blamed the statement's journal. |
| One statement for each member, with that buffer | 63 s, with the marked names, and the same failure. |
| One statement for each 1,000 members | 57 s, without the marked names, in bounded memory. Kept. |

So the index takes twice as long to make, once. An index of trigrams was not tried: it cannot match one or two characters, which is a whole Chinese surname.

**The other faults** each came from one missing fact.

| fault | cause | fix |
| --- | --- | --- |
| No address could be corrected while the mail server was down. | An error of the server was not treated like a refusal. | Both give a letter to the old postal address. |
| A restart lost what a clerk had typed. | Signing in always led to the first page. | The sign-in form carries the work, and the clerk saves it again. Sessions stay in memory, so no file can sign anyone in. |
| The old code was mailed after an unconfirmed replacement. | Only the advice knew of that replacement. | The member's state knows, and every request that names the member is refused. |
| "Look in your post" was said to a member with no postal address. | A letter that was written counted as sent. | The advice asks whether any copy can have arrived. |
| An outage took up to 95 s, and gave Go's words. | A clerk waited behind the desk's own reading of the board, and then for the report of codes sent. | That wait ends after 10 s, the report goes on its own, and each known cause has a sentence. |

Each has a test in `web/test/desk.test.ts`, in a real browser.

# Columns that a member list must not lose

**The problem.** `Status`, `Votes` and `Do Not Email` were dropped with "Problems: 0". Lapsed members got votes, and a society's 250 votes became one.

**Print or refuse?** Printing the ignored columns is needed, but nobody reads it in a script, and the result is still wrong. Refusing every unknown
status would stop most real exports, whose good values are endless (Life, Grace, Honorary). So a row is refused only for a status that
plainly means no vote, and every status that gets a vote is printed with its count. `--skip-problems` then works as a filter, and `--ignore` as the override.

**Duplicates.** Among millions, a parent and child share a name and an address, so that is only a warning. It is refused when the ids also differ
only in leading zeros, which is what a spreadsheet does to one id. The search is the largest new cost: `roll check` on 6 million rows with postal
addresses went from 15 s and 1.0 GB to 31 s and 1.4 GB (one run each, on a busy machine).

**Winning the time back.** A profile put 20% in hashing names and addresses, 25% in reading the cells, and a quarter in the two maps' cache misses. All but the maps
depends on one row alone, so batches of rows are now parsed on all cores while the batch before is added in order. Sorting the hashes afterwards would avoid the larger map,
but a refused duplicate would then have to be taken out of the list again, so it was not built. The memory stays higher than before, because of that map.

These are three alternating runs on a list of 6 million rows and 559 MB, with `GOMAXPROCS=4`. The machine's load average fell from 260 to 90 meanwhile, so only the last wall times compare well.

| program | wall, s | CPU, s | peak memory, MiB |
| --- | --- | --- | --- |
| 4b5525e, which looks for no duplicates | 32, 65, 28 | 25, 28, 27 | 1,130 |
| with the search, on one core | 127, 60, 40 | 50, 49, 44 | 1,492 |
| in batches | 74, 23, 15 | 37, 39, 39 | 1,401 |

**Workbooks.** excelize's row reader takes broken XML for the end of the sheet, so a damaged file would lose its last members in silence. Each
part is therefore read to its end first. The library also spills large sheets into temporary files, which equal limits turn off. Hidden rows are
refused, since a filtered sheet may mean either thing. 300,000 members took 10 s and 480 MB.

**Changes in a club during the poll.** A restart could have added the file's new members by itself, as it does before the opening. It does not:
a restart after a crash must not change who can vote. The officer gives the commands.

**Statuses, a second time.** Giving a vote to every status that was not plainly a departure gave one to Pending, and to the empty cells of a column headed Eligible.
Now only the plain cases are decided, and `--eligible` says the rest. It also replaces `--skip-problems` as the filter, which dropped members for a bad email address.

**What a cell holds.** The library gives a cell as shown, or raw, and cannot tell a formula with no saved value from an empty cell without loading the whole sheet.
So the sheet's XML is read once more for its numbers and such formulas. An id stays as shown when the format only adds zeros or letters, since members know it so.

**Comparing lists before publishing.** Registrars exchange sealed digests of their slots through the set-up server. Waiting for the slot file to be fetched would have been
less code, but a registrar that crashed after its import never fetches it again. Late additions do not wait, so that registrars can add them one after another.

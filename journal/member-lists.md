# Columns that a member list must not lose

**The problem.** `Status`, `Votes` and `Do Not Email` were dropped with "Problems: 0". Lapsed members got votes, and a society's 250 votes became one.

**Print or refuse?** Printing the ignored columns is needed, but nobody reads it in a script, and the result is still wrong. Refusing every unknown
status would stop most real exports, whose good values are endless (Life, Grace, Honorary). So a row is refused only for a status that
plainly means no vote, and every status that gets a vote is printed with its count. `--skip-problems` then works as a filter, and `--ignore` as the override.

**Duplicates.** Among millions, a parent and child share a name and an address, so that is only a warning. It is refused when the ids also differ
only in leading zeros, which is what a spreadsheet does to one id. The search is the largest new cost: `roll check` on 6 million rows with postal
addresses went from 15 s and 1.0 GB to 31 s and 1.4 GB (one run each, on a busy machine).

**Workbooks.** excelize's row reader takes broken XML for the end of the sheet, so a damaged file would lose its last members in silence. Each
part is therefore read to its end first. The library also spills large sheets into temporary files, which equal limits turn off. Hidden rows are
refused, since a filtered sheet may mean either thing. 300,000 members took 10 s and 480 MB.

**Changes in a club during the poll.** A restart could have added the file's new members by itself, as it does before the opening. It does not:
a restart after a crash must not change who can vote. The officer gives the commands.

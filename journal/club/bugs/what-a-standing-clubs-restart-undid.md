# What a standing club's restart undid

A second trial of the standing club followed the first one's fixes. Four random runs held a meeting of three votes beside a poll, and gave each Put twice at once. In each step the server or a process was killed, the journal's share went away, or the club started from an old copy or from nothing. Every count matched the receipts, and each member got one mail for each call. Replaced codes and a strike also outlasted an old copy. Four faults lay elsewhere.

**A restart read the member list again with the command's own flags.** The first fix had compared only the file's hash. So `group import` of the same file with another `--sheet` or `--eligible` was undone at the next start, and later rolls lacked members. A start now reads only a file that has never been the list. Hashing the flags with the file was the other option, but then a changed flag would bring back a replaced file.

**A new machine had no folder for the calls under way.** The desk fetched and followed them, but a correction, a change to the roll and the chair's commands all need `calls/NAME`. Giving `hustings call` again with the same file also called the election a second time. The desk now stores each accepted call of its own key as if it had made it. That holds for a federation's desk too.

**`desk link` in an old copy brought revoked links back,** if it was given before the club started there. The changed file was in no version of the journal, so it passed for the latest. The command now refuses in such a folder. Having it fetch the latest file first would have raced with a desk that runs.

**The desk's minutes looked final while it was checking the votes again** after a restart, although some said "No result yet". They now warn of that.

`TestAStandingClubForgetsNothing` draws imports, calls, changes of people and restarts from a seed, and catches five planted bugs, among them the first above. It starts no process, so the real programs' tests cover the rest.

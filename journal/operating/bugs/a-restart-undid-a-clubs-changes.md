# A restart undid a standing club's changes

Both faults showed when the club was run by its guide and then killed.

**The member list.** `club desk members.csv` imported its file at every start. After `group import later.csv`, a reboot put the first list back and erased the later one. The next election mailed a code to a member who had left, and none to one who had joined. An old copy of the folder did the same.

The journal now has the hash of each imported file, and a start passes over a file that a later one has replaced, with a warning. To import only at the first start was simpler, but a secretary who saves over `members.csv` and restarts would then keep the old list, which is the same fault reversed. The files' dates say nothing after a copy or a restore.

**A revoked link.** The desk's people were copied to the journal once a second, so a machine that was lost just after a revocation came back with the link. The desk now stores the file before it confirms the change, and says so if it cannot. The copy each second remains for `desk link`, which is another process.

`TestAStandingClubOutlastsItsMachine` fails without either fix.

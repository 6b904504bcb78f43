# What trying the registrar's journal and the list's questions found

A model that had written neither ran the real programs: a local journal, a folder, SeaweedFS, and folders that release 6 had made. Each run had kills in a mailing, a store that vanished or hung, two machines at once, an old copy, a wiped folder, a move and an erasure. It kept its own list of mails and envelopes. With a whole journal, none was lost. The faults lay at the edges.

## Losses and wrong answers

**A command of release 6 ran on through the upgrade.** Its mailing confirmed 83 of 100 mails after the base had been written, so a rebuilt folder knew of 17. The upgrade's steps say to stop it, but nothing did. An exclusive lock would have made two new commands refuse each other at the first start. Releases 5 and 6 count every write in one table, so the migration now puts a trigger there, and their next write fails with a message.

**A lone registrar with the default journal could not come back from a lost machine,** though release 6 could.

| option | why not, or why |
| --- | --- |
| Weaken the promise | It was the state of things, and the default lost every code. |
| Copy the journal beside the backup at each publication | An old copy would pass for a whole one, and it is as large as the roll. |
| Bring back the saved slots and corrections | The corrections were most of the guessing that the journal replaced. |
| Bring back only the saved slots | Chosen. Their order is the one fact that nobody can supply again. |

`restore --members` gives up a journal only if the backup says that it was local, since a share may merely be unmounted. A member whose details differ from the saved ones is left in doubt, as before, but no number is asked for. A correction since the last publication is lost: the mailing needs `--vouch`, and leaves out anyone whose code was replaced.

**A replacement that had failed excused a later one.** With the journal lost, the copy took the later code for its own, mailed it to the address that had been corrected, and counted a cancelled paper. The test of this had been narrowed to release 6's events. Replacing a journal now notes each request that has no receipt, and stops trusting it.

**A share that was given up in its own place could not be found again.** The earlier locator was kept only if the place changed, and a new journal under an empty mount point has the same one.

**Leavers passed for phone numbers.** `01/03/2567`, `1402/03/01`, `20240301101112` and `2019-2024` all have enough digits, and a sparse column of phone numbers asks nothing. An expiry of `03/18`, or one with the year after the time, was not seen as a date. Shares with a fraction or a percent sign passed for postcodes. Names under two unknown headings were lost whole.

**A later list without the column that had left members out** added them all, with a warning. It is now a question. The answer is kept beside the old one, since dropping that would make the same command fail the second time.

`roll check` also asked again what an import had stored.

## Left as it is

A mailing notes at most a second's mails ahead, so that also bounds what it repeats. Three kills repeated 11 mails in all with a folder and 19 with a bucket, and a store that vanished at 100 mails a second repeated 55. A shorter queue would slow a slow store's mailing to spare a second copy of the same code, so only the guide changed.

These still ask nothing: a sparse column of email addresses or long numbers, such as who removed a member; weights that all have four digits; a foreign word for a leaver among notes that every member has; and a surname of several words under an unknown heading, beside a name of several words.

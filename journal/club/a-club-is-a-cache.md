# A club's folder is a cache

## The problem

Release 6 had eight expected failures about copies of a club. All had one cause: the club confirmed a ballot that only its folder held. An anchor, a file's time of birth, a trace in the backup, a pause and a set of questions each found some old copies, and each fix left a case over. Finding an old copy also mended nothing, since the ballots were gone.

## The decision

The replica's publisher already saw each checkpoint before any reader. It now stores the checkpoint's new entries and chunks in a journal there. Each start creates a segment, which fences every other copy, and rebuilds the folder's data if its log does not begin with the journal's.

| choice | why | rejected |
| --- | --- | --- |
| Keep a folder whose log extends the journal's. | Its further entries were never shown, so they are an honest continuation. | Cutting the log back needs surgery on the votes, the spare and the saved logs. |
| Otherwise rebuild the whole of `data`, and swap it in. | One path serves an old, forked, damaged or missing folder. The nodes already start from a bare log. | Appending what is missing is faster, but is wrong for a folder whose unshown entries are of another branch. |
| Leave the key folders alone. | They hold the pins, which keep a mixer from decrypting a second list. | |
| Fence before rebuilding. | A busy twin could otherwise outrun the rebuild for ever. | |
| Put the whole small state in every segment. | The last segment then answers every question of a start. | Files beside the log would each need their own ordering. |
| Note the head in the folder only every five seconds. | It only saves reading, and shows a journal that went back. | A sync for each checkpoint would add to every voter's wait. |
| Retry inside the publisher, and report the trouble as ill health. | An error there stops the replica. Ill health already counts as an outage. | |
| Default to a journal on the club's own machine. | The guides lock the backup away, and a stick often has no hard links. | A journal on the backup would stop the poll whenever that was unplugged. |
| Keep the check of the public URL. | An old machine that reboots would otherwise fence the one that members reach. | |
| End the election at a proved loss, in the journal. | Unplugging the backup or starting again then changes nothing. | Release 6 went on after a pause, and so needed rules for repeated losses, revived papers and second results. |
| Log a restore entry whenever the operator's word is taken. | A wrong word would otherwise leave a member with two credentials. | Logging only the risk. |

A write whose outcome is unknown is kept across a restart of the nodes, and sent again first. Without that, a club takes its own late segment for another copy's, and stops. That is one of the planted bugs.

A lost folder's election is found in the backup by its URL and its election file. Taking any election at that URL would have revived an abandoned trial. Taking none when the file had been edited would have mailed every member a second code, so that case asks.

## What stays impossible

If the journal goes back with its machine, every input of the next start equals that of an honest one. `TestASnapshotThatLeftNoTraceIsNoticed` shows it. The backup's note and members' receipts can prove the loss later.

## Earlier folders

The checks of release 6 run once, in `migration_anchor.go`, and sort a folder into three: shown to be the latest, possibly old, and proved old. A possible loss needs the operator's word by a command of its own, since a service may have `--yes` standing. Release 6 let a folder go on that was proved old. Now it is offered a rerun.

## What it cost

Seven files of guessing went, with 1,208 lines, and so did six files of their tests. The club's code still grew, from about 2,760 lines to about 4,190. Of the new lines, 560 are the log's journal, and 610 serve only folders of earlier releases. The rest rebuild a folder, find it in the backup, move its journals and hold an election again, none of which release 6 could do.

## What went wrong on the way

- The backup's note was first compared with the folder's log, and a log that could not be read counted as one that lacked the note. One flipped bit would then have ended an election. Only a whole log can now prove a loss.
- A club that was shown a lost receipt stopped at once. The member's page could then not finish loading, so it never told them. The club now publishes nothing more, and stays readable for ten seconds.

## What a trial from outside found

Someone who had not written the club ran it under kills, old copies, lost folders, moves and a SeaweedFS that hung or dropped its replies. They kept their own list of marks and confirmed facts, and every result matched it. The faults were all at the edges.

- **A lost folder with its backup unplugged began a second election,** and mailed every member another code. The journals cannot say whose they are without the backup's keys, so a club now leaves an unencrypted mark beside them. The mark goes by the file's very bytes. Going by its title and times would catch an edited file too, but would refuse everyone who deletes a trial and edits the candidates. Demanding that the backup's folder exists would miss an empty mount point. A new machine that is given neither the backup nor `--journal` still has nothing to go by.
- **So did a lost folder of release 6, even with its backup attached,** since the search passed over a backup that names no journal.
- **A copy that release 6 had accepted, and not yet paused, trusted its book.** A corrected address then left a code working that the lost machine may have posted. A busy port was enough to stop release 6 at that point.
- **A folder that was copied to another machine kept its visit to `/reach`,** so its poll could close while no member could connect. The machine now notes the club's last start outside the folder. Asking for a visit at every start would have held open the poll of each unattended club that rebooted.
- **A rerun that had missed its backup left the old election able to start.** Each later start now tells the backup.
- **`club rerun` said that nothing was lost** although the backup proved a loss, until the usual command had been given once.
- **An old copy could call off a healthy election.** A share was given up for lost, and came back without a tombstone. The copy opened it, found the backup's note ahead, declared a loss and advised a rerun, which then stopped the real club for good. A start now follows the backup if that names a later epoch.
- **A damaged early segment was a dead end.** A start reads only from its noted head, so `--store-is-gone` said that the journal was not gone, and `rerun` that nothing was lost, while no rebuild could succeed. Both now read the whole journal. A start still does not, since that would make each restart as slow as a rebuild.
- **A club that went on by a wrong word cancelled a paper unasked,** where release 6 had asked. The tests of papers from a lost history had been deleted with the pause, although their code still runs after such a word. One of them showed this as soon as they were back.
- **Two SeaweedFS servers on one machine mixed up their objects,** though each had its own network. It also listens on sockets in `/tmp` that are named after its ports. The club refused to start on such a store, and the test now picks its ports at random.

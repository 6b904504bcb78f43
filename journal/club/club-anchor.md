# A club's anchor

## The problem

An older copy of `club/` was put back. It started silently and answered `ok`. Two ballots with receipts were gone, one of those members voted again, and the record verified.
A club's replica, witness and issuer all remember the log in that one folder, so they go back together.

## The design

The replica hands each checkpoint to the club before any receipt or reader gets it, and the club syncs it to a file outside the folder. At the next start that checkpoint is one which the replica must reach,
by the same rule as its own saved one. The club does not compare it with the log file itself, since [the replica can rebuild that](bugs/club-with-older-data.md).

| question | choice | what lost |
| --- | --- | --- |
| Where is the anchor? | In the user's state folder, under the election's identity. Many clubs can run at once, and a path can serve a new election. | The backup folder is on other storage, but the guide says to lock that away. A path noted inside the club's folder would follow a changed `HOME`, but copies would carry it too. |
| What if there is no home to write to? | Beside the folder, and the first start says so. | Refusing would stop services and containers that work today. This place is weaker, since a copy of the parent folder takes it along. |
| How is a missing anchor told from an earlier release's folder? | By `custody.json` in the folder. One without it is given both. | A copy from before the upgrade that starts on another machine is therefore not noticed. On the same machine it is. |
| How does a club move? | `club move` writes a copy that may start once without an anchor, and closes the old folder and its anchor first. | Marking the folder in place would leave the old one as able to start as its copy. |
| What if the machine has died? | `--accept-risk`, [for that log and once](../board/silence-is-not-consent.md#a-standing-flag-is-silence-too), and the declaration says so. | Deleting the mark by hand works too, but the guide does not teach a way that leaves no trace. |

The anchor is locked while the club runs, so a copy cannot start beside it.

## What a second reader changed

The list of accepted risks was only in the folder. So putting back any backup after `--accept-risk` erased it: the club started, and its declaration said nothing of the lost ballots.
The anchor now holds that list too, and a consent's name covers the anchor's checkpoint, so that it is to one loss. A consent sets the anchor to the copy's own head, and no longer to nothing.
A move that was killed between closing the old folder and opening the new left neither able to start. The new one is now marked as filled first, and the same command finishes the move.

## The cost

Each new checkpoint waits for one file to be replaced and synced. That took 1.5 to 1.7 ms in three runs on a shared disk. Ballots that come meanwhile share the next checkpoint. I did not measure a club under load.

## What is left

A snapshot of the whole machine takes the anchor back too, unless `--anchor` is on other storage. A moved folder that is started on two machines makes two elections.

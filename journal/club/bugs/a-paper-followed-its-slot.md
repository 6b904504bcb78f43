# A club's paper followed its slot, or was lost

Testers of the club's fixes, models, found the first two of these and suspected the others.

**How it showed.**

- After a snapshot that nobody noticed, the paper of a late member who was not added again counted for whoever had their slot. That member's own was set aside as a second envelope.
- A restored club set aside a paper from between two restores, and one whose late member's details had changed.
- It opened a stranger's paper, which the lost machine had cancelled, if the operator gave only the latest list.
- It refused a bureau's unchanged file if a late member's details changed after the marking.

**Cause.** A return code vouched for a slot, a version and a salt. None of those means the same in two histories. [The first repair](../../paper/bugs/restore-voids-a-posted-paper.md) found a member by a label of all their details, so it could not tell another member from a changed one.

**Fix.** A club's tag covers the member's id and class, and needs no salt. It begins with a label of their name and addresses. The heading's unused bits, 21 in a usual club, hold part of the salt, and so show whether the code is this history's. A code in another member's slot is moved to its own member's, and nothing else in it changes. If its label is unknown, if a cancellation may have come after it, or if another envelope shows that it was replaced, `paper mark` has a person decide about that one code.

**What lost.** To decide by member would cancel a good envelope together with a stranger's. A longer code would not fit what bureaus have been told. To let every repeated cancellation end a lost paper, as before, threw away the very paper that had replaced the stolen one.

**Tests.** `TestASnapshotGivesNoPaperToItsSlotsNextMember`, `TestAPaperFromBetweenTwoRestoresCounts`, `TestALateMembersPaperOutlivesAChangeOfDetails` and `TestAStrangersPaperIsNotOpenedAfterARestore` all failed before.

**Cost.** A guess again passes unasked once in 2⁵⁶ for a member, and causes a question once in 2⁴⁰. A guess at a late slot is tried for every member. Two sets of details share a label once in 2¹⁶. Each envelope at a club's desk takes three passes over the table of members.

**Limits.** A stolen paper still counts if the operator does not repeat its cancellation, and its member posts no other. Nothing that is left shows the theft. A club before version 6 makes its release's codes until its first move or restore.

Those name only a slot, which the lost machine may have given to someone else, so a late member's is set aside. `TestReleasedClubCountsALateMembersPaper` is expected to fail.

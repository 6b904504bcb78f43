# A club that was killed while it added a member left them off the roll

**How it showed.** A tester of the operator's tools found it. A club was killed just after it had named a late member, and came back after the opening. It mailed nothing and gave no warning.

**Cause.** The import, the publication and the amendment ran only before the opening, and the warning compared the list with the book, which had the member.

**Fix.** Every start until the close looks for members whom the book has and the roll lacks, asks, and finishes adding them. If that fails, it says that they cannot vote.

**Test.** `TestAClubFinishesAddingAMemberAfterTheOpening` makes both states that such a kill leaves, and failed before the fix.

**Cost.** A start counts the members once more. The amendment also carries out any strike that was waiting for one, as it does before the opening.

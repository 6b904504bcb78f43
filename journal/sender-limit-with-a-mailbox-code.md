# A limit on the sender that bore a mailbox's status code turned members into letters

**How it showed.** After ten mails, a server answered the end of each with `554 5.2.2 mailbox full`, meaning the sender's own. All 51 other members were given up, and the next mailing sent nothing. A tester of the clients found it.

**The cause.** Such a code was believed at once if it came after the text, or before the run had had any mail taken.

**The fix.** Those refusals now wait, like the ones without a code, until the server takes another mail. After five in a row the mailing sends the sender a check, and stops if that is refused too.

**Tests.** The new reply in `TestALimitOnTheSenderCountsAgainstNoMember`, and `TestManyDeadMailboxesInARowAreGivenUpWhileTheServerTakesMail` for the other side.

**The cost.** The sender gets a check for every five dead mailboxes in a row.

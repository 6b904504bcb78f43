# A limit on the sender that bore a mailbox's status code turned members into letters

**How it showed.** After ten mails, a server answered the end of each with `554 5.2.2 mailbox full`, meaning the sender's own. All 51 other members were given up, and the next mailing sent nothing. A tester of the clients found it.

**The cause.** Such a code was believed at once if it came after the text, or before the run had had any mail taken.

**The fix.** Those refusals now wait, like the ones without a code, until the server takes another mail. After five in a row the mailing sends the sender a check, and stops if that is refused too.

**Tests.** The new reply in `TestALimitOnTheSenderCountsAgainstNoMember`, and `TestManyDeadMailboxesInARowAreGivenUpWhileTheServerTakesMail` for the other side.

**The cost.** The sender gets a check for every five dead mailboxes in a row.

**Still open.** A tester of the fixes built a server that words its limit in that way, and also exempts mail within the sender's own domain. The check then passes, and the remaining members are given up for letters.
Its replies are, word for word, those of a server with that many dead mailboxes in a row. Stopping after a second run of five only moves the fault: the next mailing meets the same replies, and must either
give the members up or never give up dead mailboxes. Only a whole mail to a good outside address could tell the two apart, and the only such addresses are members'. We know of no real server that does both.
`roll send --failed` mails those members again. `TestALimitThatSparesTheSendersOwnDomainCountsAgainstNoMember` is expected to fail.

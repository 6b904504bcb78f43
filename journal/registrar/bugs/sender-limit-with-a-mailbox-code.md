# A limit on the sender that bore a mailbox's status code turned members into letters

**How it showed.** After ten mails, a server answered the end of each with `554 5.2.2 mailbox full`, meaning the sender's own. All 51 other members were given up, and the next mailing sent nothing. A tester of the clients found it.

**The cause.** Such a code was believed at once if it came after the text, or before the run had had any mail taken.

**The fix.** Those refusals now wait, like the ones without a code, until the server takes another mail. After five in a row the mailing sends the sender a check, and stops if that is refused too.

**Tests.** The new reply in `TestALimitOnTheSenderCountsAgainstNoMember`, and `TestManyDeadMailboxesInARowAreGivenUpWhileTheServerTakesMail` for the other side.

**The cost.** The sender gets a check for every five dead mailboxes in a row.

**A limit that spares the sender's own domain.** A tester of the fixes built a server that words its limit in that way, and also exempts mail within the sender's own domain. The check then passed, and the remaining members were given up for letters.
The cause was that the check went to an address which the limit treats differently. It now goes to one of the last three members whose mail was taken, in this mailing or an earlier one, and to one outside the sender's domain if there is any.
If the refusals came before the text, the address is only named, and no mail goes. A mail within the sender's domain no longer counts against a member outside it.
`TestALimitThatSparesTheSendersOwnDomainCountsAgainstNoMember` and `TestALimitOnOutsideMailCountsAgainstNoMemberInAnyMailing` failed before. `TestDeadMailboxesAreGivenUpAlthoughAnAddressThatWasGoodHasDied` holds the other side.

The cost is that a member may get a short check in English, once for every five mailboxes in a row that are refused after the text.

**Two limits of a real Postfix.** A tester of the clients found both. A quota at the `DATA` command gave up 51 of 60 members, since that refusal was weighed as one of the recipient, and the good address was only named. It is now weighed like one after the text.
A limit for each second, worded as 554, gave up 15 of 60, since a later mail was always taken. Now the whole mailing then rests for a second, and offers the refused mails again. If one is taken, no refusal with the same codes counts against anyone in that mailing.
A refused recipient is likewise named again after the good one. `TestAQuotaAtTheDataCommandCountsAgainstNoMember` and `TestALimitThatComesAndGoesCountsAgainstNoMember` failed before. The cost is that second, for each run of doubtful refusals.
The same tester then lost 3 of 60 to a limit of one mail in 3 s, which the mail in between had just used up. So the rest is now longer by the time since the mail that was taken before, up to a minute (`TestALimitThatLiftsSlowlyCountsAgainstNoMember`).
A limit that takes one mail and still refuses after that rest passes for the member's.

**Limits on recipients.** A tester of these fixes lost up to 11 of 40 members to a server with slow replies, whose limit let just the good address through. Every refused recipient without a mailbox's code now gets the rest and the second offer, which costs a second for each.
A limit for one domain gave up all its members. A lasting refusal whose words speak of a rate is now put off instead, and one in other words was [mended later](limit-for-one-domain.md).
`TestALimitOnRecipientsCountsAgainstNoMember` and `TestALimitForOneDomainThatSaysSoCountsAgainstNoMember` failed before.

**Still open.** If such a server is at its limit before it has taken any member's mail, no good outside address is known. Its replies are then, word for word, those of a server whose members all have dead mailboxes, and those must get letters.
So any rule treats the two alike. To put all of them off would leave a small roll with only dead addresses without letters for ever, and a club writes none while its mailing fails. To give them up costs a letter that was not needed.
The same holds for a domain that is limited before it has taken any mail, or whose limit bears a mailbox's status code.
One refusal at the very end of a mailing is also still taken for the member's. The command names them and exits with 1, and `roll send --failed` mails them again. A club writes them letters, and there `roll send --again` mails them. `TestALimitThatIsMetBeforeAnyMembersMailCountsAgainstNoMember` is expected to fail.

**Replaced in the fifth release,** which [no longer guesses](../bounces.md) what a refusal means.

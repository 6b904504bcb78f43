# A limit on mail to one domain turned its members into letters

**How it showed.** A tester of the member lists built a server that took only so many mails for one domain, and refused the rest with `550 5.7.1` in words that did not speak of a rate. All of that domain's other members were given up.

**Cause.** A refusal counted against a member once the server took a [good address](sender-limit-with-a-mailbox-code.md), and that address was at another domain.

**Fix.** A mailing knows the last three addresses that were taken at each domain, from the history too. Before a refusal with no mailbox's status code counts, the server must take one of those. If it takes none, that domain's refused mails are put off for the rest of the mailing.

**Tests.** `TestALimitForOneDomainInOtherWordsCountsAgainstNoMember` and `TestOnlyADomainThatStillTakesMailFailsAMember` failed before. `TestALimitForOneDomainCountsAgainstNoMemberInALaterMailing` fails without the history by domain.

**Cost.** Each such refusal names one more recipient. If it came after the mail's text, that member may get a short check in English. A domain that blocks the sender for good, after taking some mail, leaves its members waiting instead of failed: a club writes their letters after its last try, and a registrar with `roll letters --member`.

**Too many checks.** A tester of this fix had a server that refused dead mailboxes after the text, with no status code. Each of 20 dead addresses sent a living member a check.
No code is lost, but `--limit` and `--rate` do not count the checks. This is still open: `TestDeadMailboxesCostAMemberOneCheckAtMost` is expected to fail.
I first allowed one check for each domain, and put off the refusals that it did not settle. Five of those in a row then stopped every later mailing, and got no letters.

**A second attempt, undone.** I then let a later mail that the domain took stand in for a check, and also a check since its last mail.
A tester of the last fixes put one dead mailbox just before a domain's limit. Its check used up the limit, and vouched for every later refusal: 24 good addresses of 30 were marked as failed, and the next mailing left them out.
A member's mail that uses up a limit did the same to the refusal before it. Only a mail that is taken after the second refusal shows that the domain is not limited, so I undid both rules.
`TestAMailThatUsesUpADomainsLimitVouchesForNoLaterRefusal` failed in both cases before that. The cost is that the extra checks are back, which harm less than a member with no code.

**What the fix left.** The same tester noted that if a domain's only good addresses have since died, its other dead ones are put off in every mailing, unless the refusal has a mailbox's status code. Before this fix they got letters.
The replies are word for word those of a limit, so any rule treats the two alike. I chose to put them off, since the command names them and exits with 1, and a letter can still be written.
`TestADeadMailboxIsGivenUpThoughItsDomainsOnlyGoodAddressHasDied` is expected to fail.

**Replaced in the fifth release,** which [no longer guesses](../bounces.md) what a refusal means.

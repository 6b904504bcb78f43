# A limit on a domain that lifts during its check counts against a member

This bug is open.

**How it showed.** A tester of the clients found it, with a mock server that took four mails for one domain in any few seconds, and refused the rest with `550 5.7.1`. In the two of eight runs that were timed for it, one living member of 40 was marked as refused.

**Cause.** After a member's second refusal, the mailing [tries up to three good addresses at that domain](limit-for-one-domain.md), and believes the refusal if any is taken. Here the first was refused, and the limit lifted before the last.

**Why it is open.** The same replies come from a dead mailbox at a domain where one of the good addresses has died too. Leaving the member for later would make such a member wait for ever.
One more offer of the member's own mail might tell the two apart, but that check can itself use the limit up. I tried neither, since earlier changes to this rule caused worse bugs.
The member is not lost: `roll send` exits with 1 and names them, and `--failed` or a letter reaches them.

**Test.** `TestALimitOnADomainThatLiftsBetweenTwoChecksCountsAgainstNoMember` is expected to fail.

**Replaced in the fifth release,** which [no longer guesses](../bounces.md) what a refusal means.

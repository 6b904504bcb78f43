# One full mailbox blocked mailings, and held back a club's result

**How it showed.** A server answered 452 for one member at every try. After the first `roll send --again`, every later one tried only that member. A club never wrote them a letter, and published its result
only after its next try, up to 32 minutes late. A tester of the operators' guides found all three. The first was new, from [the fix](mailing-again-restarts.md) that lets such a mailing go on.

**The fix.** A member whose mail was put off twice in a row no longer keeps a mailing unfinished. A club tries again beside its wait for the result, and after half an hour writes letters for the members whose mail is still put off.

**Tests.** `TestOneFullMailboxDoesNotBlockMailingsToEveryoneAgain` and `TestAClubsResultDoesNotWaitForItsMail`. The letters after half an hour have no test.

**The cost.** The third `--again` in a row mails everyone, even if the mailbox would have taken its mail by then.

**A fault of that fix.** A tester of the fixes found that the sender's daily quota counted as putting the member's mail off. If the last member met it twice, the next `--again` mailed everyone anew.
A quota is now its own kind of event, which keeps the mailing unfinished. `TestAMailingToEveryoneAgainOutlastsAQuotaThatIsMetTwice` failed before that.
If a server words one mailbox's fault as a daily quota for good, that member needs a letter before the next such mailing can begin.

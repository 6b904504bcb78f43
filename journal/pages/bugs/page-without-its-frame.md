# A page that was cut short spent the slot

**How it showed.** A host ended the page just before its frame. The page looked right, claimed the credential, and could never send the ballot. A tester of the clients found it in all three engines.

**The cause.** Nothing before the claim looked at the frame.

**The fix.** The page claims only once its frame has spoken, and stops if that takes 10 s. A spare link then works with the codes alone.

**Test.** "a page that was cut short before its frame spends no slot" in `web/test/letters.test.ts`. The fix has no cost.

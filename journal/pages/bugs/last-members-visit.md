# A second member landed in the first one's visit

**Found by** a tester of the clients, a model. Ann chose "Start on my own device". Bob then used the same tab, and typed the address, or came back from the portal with Back. He was told that he had voted, or cast under Ann's code.

**Cause.** An address with no code opened whatever codes the tab had kept, and nothing on the page names a member.

**Fix.** A link with a code erases the kept ones. Otherwise the page shows their last four characters, and asks whether they are the reader's. Using them only after a reload would not do, since Chromium counts a retyped address as one.

**Cost.** A member who typed their codes taps once more after a reload.

**Test.** "the next member of a household does not land in the last one's visit", in `web/test/shared.test.ts`.

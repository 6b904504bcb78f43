# A stalled claim let a ballot pass a withdrawal

**Found by** a tester of the clients, a model. A member's claim was logged, and their line dropped before the answer. Their candidate withdrew. When the line returned 40 s later, the page cast for that candidate without asking.

**Cause.** A first claim's signature shows that the member had seen every change when it was logged. The page took that as good for ever, though a retry gets the signature at any later time.

**Fix.** That word now lasts 30 s, like any other about changes. After that the page asks again.

**Cost.** A claim that takes over 30 s is followed by two more requests.

**Test.** "a first claim whose answer comes late does not vouch for what has changed meanwhile", in `web/test/changes.test.ts`.

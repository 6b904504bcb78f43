# A shared browser's history opened uncast marks

**Found by** a tester of the clients, a model. A member opened their link, marked, and chose "Lock and leave". The next person opened the link from the history, and saw the marks and the Cast button.

**Cause.** The marks were encrypted under the voting codes alone, and no page can take a link out of the history.

**Fix.** If every code came in a link and the device is not the member's own, the marks are also encrypted under a key that only open tabs hold. A later visit that finishes a stalled cast shows no check code. Erasing the marks at the lock would not do, since a closed or killed tab runs no code.

The first draft of the fix had four faults. It failed without HTTPS, where there are no Web Locks. It forgot the links in a new tab, left earlier marks unsealed when a link came later, and gave the check code of a blank ballot.

**Cost.** Such a member must choose again after a lock. The links themselves still let the next person vote for a member who has not, and the locked page says so. Older tests that found marks after reopening a link now use the member's own device, type the codes, or mark again.

**Test.** `web/test/shared.test.ts`, in three browsers.

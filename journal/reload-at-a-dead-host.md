# A reload at a dead host locked a member out of their reservation

**Who found it.** A tester of the clients, a model.

**How it showed.** A member reserved in the last minutes, their host's issuer died, and they reloaded. The proxy's error replaced the browser's copy of the page, and the spare links asked for a recovery code that the member had never seen.

**Cause.** The secret is stored under one origin, and that way of reserving left the code folded away.

**Fix.** The page now shows the code after such a reservation. The shipped proxies give no answer at all while their node is down, so the browser keeps its copy.
Having the proxy store the page was not taken, since it would have to write to disk.

**Tests.** `TestProxiesKeepNoMembersAddress` and `web/test/closing.test.ts`.

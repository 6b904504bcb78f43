# A reload at a dead host locked a member out of their reservation

**Who found it.** A tester of the clients, a model.

**How it showed.** A member reserved in the last minutes, their host's issuer died, and they reloaded. The proxy's error replaced the browser's copy of the page, and the spare links asked for a recovery code that the member had never seen.

**Cause.** The secret is stored under one origin, and that way of reserving left the code folded away.

**Fix.** The page now shows the code after such a reservation. The shipped proxies give no answer at all while their node is down, so the browser keeps its copy.
Having the proxy store the page was not taken, since it would have to write to disk.
Behind any other proxy the member still needed the code. So a tab with a reserved ballot now adds `?open` to its address. A reload then replaces only that copy, and the link still opens its own, within the hour for which a browser keeps it. A service worker was rejected, since the manifest would not pin it.

**Tests.** `TestProxiesKeepNoMembersAddress`, `web/test/aftercast.test.ts` and `web/test/closing.test.ts`.

**What that broke, and is open.** A tester of it, a model, found that the browser has no copy for the address with `?open`. So at a dead host, Back or a restored tab shows an error, where it showed the page. The link still works. Fetching that address at the reservation would tell the host its time. The fix stays, since the old fault left a member with no link that worked. A test in `aftercast.test.ts` is expected to fail.

**Why that is now a stated limit.** The promise about a lost host gives its members their spare links, and assumes that one who has claimed there brings their recovery code. Nothing promises a page from a host that is dead: the browser's copy is a courtesy, which ends within the hour, or whenever the browser likes. Every way of reserving shows the recovery code, so the error costs no vote. Two more fixes were weighed. Fetching `?open` for every member at the start would nearly double what a device downloads. Taking `?open` out again as the tab is hidden would mend a restored tab, but not Back to an earlier step. So the row moved from the known issues to the security page, and its test stays.

# A slow reload on a shared device loses the marks, with no notice

**Found by** a tester of the fixes to the voting page, a model. The fix for a shared browser's history caused it. The member comes back in the middle of the ballot, and the earlier parts are blank. The review says so, and asks for a tick.

**Cause.** The link's codes are read from their note as the page starts. The key of the marks is read only once the election has loaded, when its 10 s may have passed.

**Fix.** One note carries the codes and the key, and is read once, as the page starts. The key then waits in memory, unless the tab is hidden for 10 s. It goes along only with a whole set of codes, since a page that asks for more could wait for the next person. Marks that no tab can open lead to the first screen, which says that they are gone.

**Tests.** "a reload keeps a shared device's marks" and "a member whose marks are gone", in `web/test/aftercast.test.ts`.

# A second member's "my own device" erased the first one's marks

**Found by** a tester of the fixes to the voting page, a model. The fix for a shared browser's history caused it.

**Cause.** The browser kept one member's answer, so the device became shared for the other. Their marks then lasted only as long as their tab.

**Fix and test.** It keeps every such answer, until someone calls the device shared or locks it by hand. The household's test in `web/test/shared.test.ts` failed before.

# The voting page grew with its fixes

Release 5's page had 91,894 bytes compressed, under a limit of 92,000. The fixes for restored clubs, shared devices and households took it to 93,969, so the limit is now 97,000.

The limit on a whole visit stays at 115 KB, and `web/test/visit.test.ts` measured 106,807 bytes. The old limit left 23 KB for handshakes and the election's data, and the new one leaves 18.

Release 7's lock for an idle device, its one screen for a short ballot and its stamps took the page past that, so the limit is now 100,000. Terser's rewriting would save 1,080 bytes, and is still [not worth it](../hosting.md). The limit on a whole visit is unchanged.

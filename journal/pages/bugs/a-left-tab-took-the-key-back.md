# A tab that was left during a cast gave the next person the check code

**How it showed.** Walk 6 of `web/test/walk.test.ts` failed in one full run, and passed alone. A member on a shared device opened their link in a second tab, cast there, and left. The stranger turned to the first tab, and got the check code with no PIN.

**The cause.** The first tab follows a cast that another has begun. If its 10 s out of view end during that cast, it does not lock. It forgets the key that shows that the member is present, and waits with the receipt. But each time that it read the wallet, it asked the other tabs for the key that opens the marks, and the second tab still offered it. The first tab then held the member's key again, and had no timer left that would lock it.

The walk's clock runs on between its jumps, so the order depended on the machine's speed. If the 10 s ended before Cast or after the receipt, the tab locked.

| option | verdict |
| --- | --- |
| A tab that has forgotten the key never takes it again. | Chosen. It is one flag, at the only place where a key comes in. The member still has the code in their own tab, and for the PIN in the other. |
| Watch the tab afresh when it gets the key back. | A hidden tab would then renew the key's life with every write. |
| Stop the walk's clock between its jumps. | The walk would pass, and would never have found this. |

**Test.** "a tab that was left during the cast does not take its member's presence back from another" in `web/test/keptcheck.test.ts` forces that order. It failed before the fix.

The walk also trusted two pauses, after a jump of the clock and after Back. It now waits until each tab has looked at the clock, and for the step back itself.

## The evicted secret

The same run failed "a secret that is evicted while its claim is on the way…" in `web/test/frozen.test.ts`, and its message was not kept. The failure did not come again in 22 runs in three engines on overloaded cores, nine of them with the processes paused at random. In 180 evictions no engine kept or lost a note in local storage out of turn.

Reading found one order that fails that test, and that would cost a member their credential. A clearing of the site's data closes the page's connection before the page hears of it. A [read is then tried again](../../testing/bugs/read-cut-off-by-clearing.md), but the one write of the secret and the signature was not, and no later write holds them. It is now tried twice. The test closes the connection at that moment, and failed before the fix. It is not proved that this was the cause in that run.

Other writes are not repeated. A late second try could overwrite what another tab has stored since, whereas these two values are the same in every tab.

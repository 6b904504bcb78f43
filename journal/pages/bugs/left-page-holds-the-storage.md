# A page that was left held up the member's other tabs

**How it showed.** On starved cores, "a Cast whose page is closed is finished by the member's other tabs" in `web/test/tabs.test.ts` failed once in WebKit. The second tab stayed at "Getting your anonymous credential" for good.

**The cause.** WebKit and Firefox keep a page that was left, for Back, and do not end its IndexedDB transactions. If one was under way, every other tab's writes waited behind it. After a read, other reads still went through.
That fits the failure, in which the tab had read the wallet and stopped at the write before its claim. A small page showed it in WebKit for an ordinary transaction, and in Firefox for one that chains its requests. That this caused the one failure is an inference.

**The fix.** No transaction that needs the page outlasts it. A plain write is committed as soon as it is made. A page that the browser is about to keep aborts every transaction that reads, and begins none until it is shown again.
"The first press wins" reads before it writes, so a committed `add` goes ahead of it. That stores the press if there is none, with no further help from the page.

**What failed.** The first fix aborted writes too. A tester of the pages then lost one press of Cast in six, in Chromium, by leaving straight after the click. The second left writes alone, and in WebKit a write then still held up the other tabs.

**Wrong guesses.** Starvation alone, and the growing gaps between tries. The issuers were back before the second tab began, so it had waited through no gap.

**Tests.** They are in `web/test/tabs.test.ts`.

| test | seen to fail |
| --- | --- |
| "a page that is left while it reads its storage…" | before the first fix, in Firefox and WebKit |
| "a press of Cast outlasts a page that is left at once" | with the first fix; Chromium's failure was read |
| "a page that is left while it writes to its storage…" | with the second fix, in WebKit |

The tester's own case kept nine presses in nine. A real navigation in the same moment as the press kept two in two in each engine.

**Cost.** A first value takes two transactions. A press can still be dropped if the member leaves before it is written, as when they close the tab: if it follows a press that was taken back, which makes the `add` fail, or in Chromium and WebKit if another tab is keeping the storage busy. The page has then called nothing saved, and [Back warns of it](back-at-once-after-cast.md).

**Still open.** "a second press of Cast outlasts a page that is left at once" in `web/test/recall.test.ts` shows the first of those cases, and is expected to fail. The press was forgotten in all three engines. The second case has no test.
These fixes were thought through, and none was built.

| fix | why not |
| --- | --- |
| Use `put` in place of `add` after a press was taken back | It could overwrite another tab's press whose ballot is already on its way. The page could then say the wrong thing about which choices count. |
| Delete a press that is taken back, so that `add` works | Other tabs would take it for one that the browser had lost, and send it from memory. |
| Also keep the press in local storage, which is written at once | It would cover both cases. But it is a new stored format, and a second store in which "the first press wins" must hold with no transaction. |

**Since version 5** [a press is never erased](../../voting/claims-name-changes.md), and the one that follows a dropped press is a plain write. That closed the tested case. The other, in which another tab keeps
the storage busy just as the page is left, was not tried again. The page has then claimed nothing and called nothing saved.

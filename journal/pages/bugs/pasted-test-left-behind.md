# A pasted test encryption stayed on the checking device

**How it showed.** A fresh reading of the voting page, for what a shared computer keeps, found it. A member pastes a test encryption into "Check a test encryption" on a second device, which then shows their whole ballot.
That screen never locked in the background, and "Erase and finish" left the text on the clipboard.

**The cause.** The [lock](ballot-left-in-view.md) knew only of a test that had come in a link, and the clipboard was emptied only of what the page itself had copied.

**The fix.** The screen locks after 10 s in the background once anything has been typed, pasted or chosen in it, and a paste counts as a copy does. An empty form does not lock, since the member may be fetching the text from a mail.

**Test.** "a test encryption that was pasted leaves the clipboard, and does not stay in a background tab" in `web/test/letters.test.ts`, in three engines. Each half was seen to fail without its part of the fix.

**Cost.** A member who pastes the wrong text, and takes over 10 s to fetch the right one, must open the check again.

**A second find.** A tester of the pages saw that the text stayed on the clipboard when the page locked itself, and that the next screen had no "Erase and finish". A browser lets a page write to the clipboard only in a tap, and a member may also have left in order to paste the text.
So the first screen and the locked one now say that the clipboard may hold a test, and offer [a button to empty it](erase-that-erased-only-the-clipboard.md). The same test covers it, and was seen to fail without it. Until someone taps, the text stays.

# A pasted test encryption stayed on the checking device

**How it showed.** A fresh reading of the voting page, for what a shared computer keeps, found it. A member pastes a test encryption into "Check a test encryption" on a second device, which then shows their whole ballot.
That screen never locked in the background, and "Erase and finish" left the text on the clipboard.

**The cause.** The [lock](ballot-left-in-view.md) knew only of a test that had come in a link, and the clipboard was emptied only of what the page itself had copied.

**The fix.** The screen locks after 10 s in the background once anything has been typed, pasted or chosen in it, and a paste counts as a copy does. An empty form does not lock, since the member may be fetching the text from a mail.

**Test.** "a test encryption that was pasted leaves the clipboard, and does not stay in a background tab" in `web/test/letters.test.ts`, in three engines. Each half was seen to fail without its part of the fix.

**Cost.** A member who pastes the wrong text, and takes over 10 s to fetch the right one, must open the check again.

**Open lead, with no test.** A tester of the pages saw that the text stays on the clipboard when the page locks itself. The page empties it only at a tap, since browsers may refuse a hidden page.

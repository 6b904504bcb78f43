# "Erase and finish" on a locked page erased only the clipboard

**How it showed.** A tester of the clients copied a test encryption, cast, left the page and came back. The locked page offered "Erase and finish". After a tap the receipt was still in the browser, and another tab still showed it.
On the receipt's screen, the button of that name deletes the receipt and locks every tab.

**The cause.** [The fix for a test that stayed on the clipboard](pasted-test-left-behind.md) reused the name. A locked page has no codes, so it cannot find the member's details to erase them.

**The fix.** That button is now called "Empty the clipboard". It does what it did before. To lock the other tabs as well was rejected, since that could stop a Cast in one of them.

**Test.** "a test encryption that was pasted leaves the clipboard…" in `web/test/letters.test.ts` now requires that such a page does not offer "Erase and finish". It was seen to fail without the fix.

**Cost.** One more label, whose Spanish and Arabic are model-written.

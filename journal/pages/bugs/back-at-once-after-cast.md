# Back, straight after Cast, did not say that the ballot might be unsaved

**How it showed.** A tester of the pages left within 40 ms of pressing Cast, in Chromium. Back said only "This page is locked", though the press was stored.

**The cause.** A locked page reads a note of what became of the press. The page wrote that note only once it had heard that the press was stored, and a page that has been left hears nothing.

**The fix.** The note is written in the press itself, and stands while the press is being stored.

**Test.** "a page that is left at once after Cast says on Back that the ballot may not be saved" in `web/test/tabs.test.ts`, in three engines. It was seen to fail without the fix, and Chromium's failure was read. The tester's own case then gave the warning nine times in nine.

**Cost.** The warning also shows if the press could not be stored. It is true then too.

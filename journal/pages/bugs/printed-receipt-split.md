# A printed receipt was split or overprinted, and then called invalid

**How it showed.** A tester of the clients printed receipts after 7,800 votes. The proof ran over the end of a sheet, where Chromium printed its footer or the next paragraph into a signature. Both checkers refused 8 of 10 printouts on Letter paper.

**The cause.** The proof was set in nearly the body's size, inside a grid, and the test read it from the page and made no PDF.

**The fix.** The proof is printed last, as a plain block in 7 pt that is kept on one sheet. One with 24 hashes and 21 further signatures fits.

**Test.** "no sheet ends inside a printed receipt…" in `web/test/accidents.test.ts` reads PDFs from Chromium. Printing from Firefox and WebKit is not tested.

**Cost.** The proof is small print.

**Not changed.** `pdftotext` gave an Arabic title with its lam-alef reversed, and the page then says that the title does not match. It still lists what the signatures prove.

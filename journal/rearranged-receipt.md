# A receipt's true words can be rearranged without a warning

This bug is open.

**How it showed.** A tester of the pages got the green verdict for three false texts around a true receipt: the two fingerprints swapped under their labels, "FOR" drawn in colons, and an entry number that U+202E shows reversed.
The other way round, the text of the page's own printout always gets a warning, and in Arabic it is called altered. The signatures, and the facts that the page shows from them, are right in every case.

**The cause.** The [check for added words](words-around-a-receipt.md) deletes known pieces in any order. It ignores punctuation, quoting and format characters, so that a receipt survives being wrapped in a mail.

**Why it is open.** No fix was tried, for lack of time. Refusing colons or U+202E would leave the same trick with the ">" of a quoted mail. A fix has to match the whole text against each layout that the page and the command save or print.

**Test.** `web/client/receipt.test.ts` shows the swap, and is expected to fail.

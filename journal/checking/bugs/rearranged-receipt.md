# A receipt's true words could be rearranged without a warning

**How it showed.** A tester of the pages got the green verdict for three false texts around a true receipt: the two fingerprints swapped under their labels, "FOR" drawn in colons, and an entry number that U+202E shows reversed.
The other way round, the text of the page's own printout was said to have added words, and in Arabic it was called altered. The signatures, and the facts that the page shows from them, were right in every case.

**The cause.** The [check for added words](words-around-a-receipt.md) deleted known pieces in any order. It ignored punctuation, quoting and format characters, so that a receipt survived being wrapped in a mail.
So the page vouched for texts that it had not compared, and accused others that it had only failed to recognise.

**The fix.** Both heuristics are deleted. The page builds each file that it or the command would save for the checked proof, in this release or the last, under each of the election's titles and in each language.
The verdict is green only if the text equals one of them, or the bare proof, but for its line ends and the space around it. The page writes its own file with the same function.
Every other text gets one blue verdict, which neither vouches nor accuses: rely only on the details below, since this is not a receipt exactly as it was saved, as is usual for a printout or a mail.

**What was weighed.** Matching printouts too cannot work. A browser adds its own date and address to each sheet, and `pdftotext` reorders Arabic. Ignoring even white space would let a text be laid out as large letters.

**Tests.** `web/client/receipt.test.ts`, whose swap was the expected failure before, and "a receipt whose title or fingerprint was changed is not called genuine" in `web/test/mishaps.test.ts`, in three engines.
`vote.test.ts` and `letters.test.ts` check the files that the command and the page really save.

**Cost.** A quoted mail is no longer green, and a changed title or fingerprint no longer has a verdict of its own. The new Spanish and Arabic sentences are model-written.

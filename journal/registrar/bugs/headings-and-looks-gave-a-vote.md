# Members whom a heading or a cell's looks marked as gone got a vote

**Found by.** A tester of the registrars' work, a model.

**How it showed.** `roll check` found no problem in a list with "Yes" under "Ineligible", or a date under "Date cancelled". In a workbook, "Deceased" merged over a couple left out only the first, and a row that was struck through, or had no height, was loaded.

**Cause.** Headings had a shorter list of words than cells. And a workbook was read for its text alone.

**Fix.** A heading is weighed by the cells' words too, if it says nothing else, so "Consent withdrawn" stops nobody. A cell that the import reads stops it if it is struck through or merged with the one above. Neither is guessed at.

**Tests.** `TestAHeadingKnowsTheWordsThatACellDoes` and `TestAWorkbooksLooksAreNotIgnored` failed without the fix.

**What a tester of the fix found.** It refused a column "Former club", and missed "Year died", "Ineligible to vote" and a merged note. Those are now cases of the same tests.

**A limit.** No list of words is complete. Colours, comments and a line through part of a cell's text are still not read.

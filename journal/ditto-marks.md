# Two ditto marks in an address or a note dropped the members between them

**How it showed.** A tester of the operator's tools found it, with a list that was typed with tabs and no quotation marks. Two members had `"` as their address. Of five members the club took three, and gave no warning.

**Cause.** The two marks enclose one cell of several lines, which is valid CSV. The check for that looked only at ids, names and email addresses, since an address or a note may have several lines and many commas by right.

**Fix.** Any cell is now refused if it has the separators of a whole row, and either lay between two marks that stood alone, or has a later line with an email address in the place of that column.
Two stray marks beside other text still pass, if no row between them has an email address. Such a cell cannot be told from a long address.

**Test.** `TestStrayQuotesInAnyColumnHideNoRow` failed without the fix.

**Cost.** A note of several lines that happens to look like that is refused, and must be edited, even in a column that is ignored. The tester showed two such cells, and the message now says to take the line breaks out.

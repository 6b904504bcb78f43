# Two ditto marks in an address or a note dropped the members between them

The fifth release replaced this fix, and closed what it left open: see [the roll is the latest list](../the-roll-is-the-latest-list.md).

**How it showed.** A tester of the operator's tools found it, with a list that was typed with tabs and no quotation marks. Two members had `"` as their address. Of five members the club took three, and gave no warning.

**Cause.** The two marks enclose one cell of several lines, which is valid CSV. The check for that looked only at ids, names and email addresses, since an address or a note may have several lines and many commas by right.

**Fix.** Any cell of several lines is now refused if it begins and ends as the text between two lone marks does, and holds a digit or an `@`. Without those it gets a warning, and so does one with a later line that has an email address in the place of that column.
So does one with a later line that reaches the cell's column, and has an id that differs from the row's own only in its numbers. I added that last, since a list of postal members has no email addresses.
Two stray marks beside other text still pass unseen if the rows between them have neither. So do marks whose last line ends before the id, or before the column in which they opened. Such a cell cannot be told from a long address, and `TestStrayQuotesBesideTextHideNoRowWhoseIDIsAWord` is expected to fail.

**The first fix was wrong both ways,** as a tester of it found. It missed a list with a space after each comma, where one member's code then went to another's address, and rows that stop after their last filled cell.
And it refused a whole list, and its restore, for a true note such as "Next of kin:" above "Tom, son, tom@x.example, 555 0101". That case is now the warning.

**Test.** `TestStrayQuotesInAnyColumnHideNoRow` failed without the fix, with the first one, and without the rule on ids.

**Cost.** A true cell of several lines that ends with the separator, begins with it or with a line break, and holds a digit, is refused even in an ignored column, and must be edited.
In a list of few columns whose ids are numbers, an address with a line such as "12, rue de la Paix, Paris" gets a warning that it does not need.
A tester of that rule found that such warnings pushed one of a duplicate out of the 20 that an import shows. They now come last, and `TestWarningsOfStrayQuotesBuryNoOtherWarning` failed before.

# `hustings vote` took a name with a comma for two other candidates

**How it showed.** A tester of the clients gave `--mark 'board=Smith, John'` where "Smith", "John" and "Smith, John" were all candidates. The ballot ranked the first two.

**Cause and fix.** Commas separate choices. Text that holds a candidate's whole name with its comma is now refused, and the message gives that candidate's number.

**Test.** `TestANameWithACommaIsNotTakenForTwoOthers` failed before. **Cost.** To rank those two in that order, a member must give their numbers.

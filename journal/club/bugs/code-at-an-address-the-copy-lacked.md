# A code stayed good at an address that the copy never had

**Found by.** A tester of the registrar's office, a model.

**How it showed.** After the copy, a postal member's code went to a mistyped email address. The repeated correction replaced nothing, and the stranger voted.

**Cause.** The book took a lost folder to have sent codes only to the addresses that the copy has.

**Fix.** In a restored book, any change of name or address replaces the code.

**Test.** `TestAnOldCopyReplacesACodeAtAnAddressThatItNeverHad`.

# An altered date on a receipt passed without a word

**Who found it.** A model that used the pages as an officer would, and a tester of the counting rules, also a model.

**How it showed.** The page gave it the verdict of the untouched file.

**The cause.** No signature covers a date, since the log holds no times.

**The fix.** The page and `hustings receipt` say that the date is not checked.

**Test.** `web/test/check.test.ts` looks for that sentence, and was seen to fail without it.

# A double click saved the next paper as blank, or removed two

**Found by.** A model that used the desk as a clerk would, in Chromium, on release 5.0.0.

**How it showed.** The second click fell on the next page. Two clerks' blanks agreed, and 4 to 4 was verified as 4 to 3. On "There is no paper 2", it removed paper 3 too.

**Cause.** Both forms were valid with nothing typed.

**Fix.** A blank paper and a removal each need a tick. For its first half second, a style keeps a form from taking clicks, so that a second one makes no cross. The keyboard is not held up.

**Test.** `TestARepeatedOrStaleFormChangesNothing`, and *web* `paper.test.ts`, which leaves 100 to 250 ms between the clicks.

# A doubt about a paper was told only once

**Found by.** A tester of the registrar's fixes, a model, from reading.

**How it showed.** After a restore, only the first mail said that the earlier paper may not count. If that bounced, the letter did not.

**Cause.** The sentence rested on a sign that any sending cleared.

**Fix.** It stays until a person keeps the paper.

**Test.** `TestADoubtAboutAPaperOutlastsTheFirstMail`.

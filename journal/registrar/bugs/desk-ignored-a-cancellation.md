# The desk ignored a clerk's cancellation

**Found by.** A tester of the registrar's office, a model.

**How it showed.** A clerk saved a new email address, and chose that the paper "is cancelled". The stolen envelope was opened.

**Cause.** The choice was read only if a paper had gone to the address that changed.

**Fix.** That choice always cancels the paper, and replaces the code.

**Test.** `TestAClerkCancelsAPaperWithAnyCorrection`.

# A correction left a wrong translation

**Who found it.** A tester of the operator's tools, a model.

**How it showed.** A name was wrong only in Spanish. `officer correct` said that there was nothing to do.

**The cause.** It compared the text only in the main language.

**The fix.** Without `--language`, it compares every translation.

**Test.** `TestACorrectionIsNeededWhileATranslationDiffers`. It was seen to fail without the fix.

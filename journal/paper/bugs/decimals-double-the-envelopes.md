# A resaved file doubled the known envelopes

**Who found it.** A tester, a model, gave it as a lead. A unit test then showed it.

**How it showed.** If a program saved a bureau's file with `1.0` for `1`, each envelope entered the register a second time.

**The cause.** A bureau's envelope is known by its number, and only leading zeros were ignored.

**The fix.** One or two zeros after a decimal point or comma are ignored too, in the numbers of papers as well. Three are kept, since `1,000` may be a thousand.

**The test.** `TestAResavedFileAddsNoEnvelope`.

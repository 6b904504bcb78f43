# A translation could give two candidates one name

**Who found it.** A tester of the clients, a model.

**How it showed.** The election file was accepted.

**The cause.** Only the original names were compared.

**The fix.** The names are compared in each translation too.

**Test.** `TestBadContestRulesAreRefusedByLine`. It was seen to fail without the fix.

# One password went to every relay

**Found by.** A tester of the connectors, a model.

**How it showed.** With two providers under `--smtp`, each was sent the only password.

**Cause.** There was no way to give a second.

**Fix.** `--smtp-password-file` can be repeated. One password serves only one user at one registered domain.

**Test.** `TestNoRelayGetsAnothersPassword`.

# Under a second manifest, a restored mixer said that it was set up

**Found by** a tester of the operator's tools, a model. It never showed its backup, so `officer open` refused.

**Cause.** `join` forgot its steps when the manifest changed, and `restore` did not.

**Fix and test.** The one function that stores a manifest does so for both. `TestASecondManifestHasItsOwnSteps` failed before.

# After `mixer erase`, a group's `join` could not start its other nodes

**Found by** a tester of the operator's tools, a model. `keys backup` failed too.

**Cause.** Both loaded every role's key.

**Fix.** `join`, `service` and `keys backup` pass over a mixer that has run and whose key is gone. The first and last warn of it, since a lost key looks the same.

**Test.** `TestAGroupGoesOnWithoutAMixerThatIsErased`, which never ended before.

# `service` moved a node back to its old address

**Found by** a tester of the operator's tools, a model.

**Cause.** The unit got the `--public` and `--peer` with which the node had joined, and those flags mean "move here".

**Fix.** A unit gets neither, since the address book has both. A `join` that fails only for lack of root now stores its new addresses, because the service is not told of them. A node that moves by its own command notes where it listens, for a later unit.

**Test.** `TestAServiceUndoesNoMove`, which failed before.

# A replaced node came back, and stopped its successor

**Found by** a tester of the operator's tools, a model, with a replica and a mixer that shared one `network.json`.

**Cause.** The replica stored the new mixer's address there. The old mixer's usual `--peer` then differed from the book, so it signed a later move.

**Fix.** A node whose book holds the very move that replaced it stays stopped, whatever its flags say. Only `restore` brings it back.

**What is left.** If the successor moves again, and the shared book takes that move too, the old node cannot tell it from one of its own.

**Test.** `TestAReplacedNodeStaysStoppedBesideASharedAddressBook`, which failed before.

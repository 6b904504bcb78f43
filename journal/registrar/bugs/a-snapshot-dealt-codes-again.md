# A snapshot dealt late members' codes to one another

Found by a tester of the club's fixes, a model. Release 5.0.0 has it too.

**How it showed.** A club went back to a snapshot unawares, and added its late members again in another order. Their first codes and papers then counted as one another's, also after a receipt had shown the loss.

**Cause.** Only a restore entry changed the codes, and that came too late.

**Fix.** In a club of version 6, a late voting code also depends on the random name of its draw, which is on the log. A late paper goes to the member whose label it has. One whose member is not added again still counts for its slot, since it cannot be told from a paper whose member's details have changed.

**Test.** `TestASnapshotGivesNoLateMemberAnothersCode`.

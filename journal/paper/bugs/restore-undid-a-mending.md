# A restore undid the mending of a paper

**Found by.** A tester of the registrar, a model, left it as a lead, and another then showed it on the real programs. No release had this bug, since 5.0.0 could not mend a paper.

**How it showed.** Two clerks agreed on a wrong reading, `roll/` was copied, and they mended the paper. With the copy accepted, the wrong reading stood as agreed, and could be signed.

**Cause.** A restore relied on the reconciliation to find missing papers. That cannot see a paper which is there, and outdated.

**Fix.** The key folder notes each mended paper's number, and accepting an older copy deletes that paper's readings. Where the key folder went back too, all readings are deleted. The papers still exist, so that costs only work.

**Test.** `TestARestoreUndoesNoMending` failed without the fix, in each case.

**What it missed.** A tester of the fix, a model, restored a lost machine from its backup. The new key folder had no notes, which was taken to mean that nothing had been mended. It now counts as having gone back.

**A snapshot that nobody declares** still undid a mending, and the wrong reading could be attested. The desk's [sealed note to the replicas](a-snapshot-forgot-envelopes.md) now holds the time of its last mending, and no agreed paper changes until most replicas have that. A book that lacks that very mending marks and attests nothing before `roll accept-copy`. A count of mendings would not do, since a later one would make it up. `TestASnapshotUndoesNoMendingUnnoticed` failed without this.

**Cost.** A mending takes two more requests to each replica. It already needed the board.

**A limit.** As with envelopes, nothing shows the loss if the replicas go back too.

**A lead, from a tester's reading.** If `keys/` goes back to before a mending and `roll/` further still, `roll accept-copy` keeps the outdated reading, and the replicas' note is then ignored. Nobody has shown or fixed that.

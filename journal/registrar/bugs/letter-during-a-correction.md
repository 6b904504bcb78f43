# A letter that was written during a clerk's correction kept its code

A tester of the registrar, desk and paper, a model, found this.

**How it showed.** An export ran while the desk waited for its notice to be mailed. The code at the old address then cast a ballot.

**Cause.** The desk judged what had gone out before that wait, and wrote afterwards without looking again.

**The fix.** Every edit's write fails if a code of one of its members has been begun since the edit started. The desk then judges again, and a command asks to be repeated.

**Test.** `TestALetterWhileAClerkCorrectsIsReplaced`.

**What it costs.** A large import that changes members whom a running mailing is just reaching is refused, so the mailing must be stopped first. Before, every such member's code was replaced on suspicion.

# A data race as a mixer opens a box by slices

**Found by** the race detector, in a full run of the tests on the fifth release. It failed `TestOneAttemptGivesOneShuffleAndProof`.

**Cause.** `decryptBySlices` started a goroutine that read its parameter `s`, and then assigned the outcome of its own wait to `s`. If the wait ended before that goroutine had begun, the two met. A torn snapshot could have crashed the mixer.

**Fix.** The outcome has a variable of its own.

**The same mistake elsewhere.** A throwaway program listed each function literal that is given to `go`, `Go` or `AfterFunc` and that names a variable which is assigned later, before any `Wait`. It counted a `return` as an assignment of the named results. It gave eleven more places. Ten are under a lock, ordered by a channel, or written by one goroutine alone. In the rehearsal's `Browser.connect`, the `return` assigned a captured result to itself, and that has its own variable now too.

**Test.** `make race` shows it, but only when the goroutine starts late. No test forces that order.

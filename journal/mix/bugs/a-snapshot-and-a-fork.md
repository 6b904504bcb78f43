# A snapshot and a forked board together gave a shuffle away

**How it showed.** The fix for [one restored snapshot](seed-with-two-inputs.md) left this, and a later reading of that fix gave it a test. A mixer shuffles, and its operator then resumes it from a snapshot of its memory from before the close.
A forked board hides the first attempt, and the mixer before it announces a list that differs a little. The same seed then shuffled both lists, and the two outputs showed where the rows went.

**Cause.** A mixer drew its seed and prepared its re-encryptions during the poll, before its input existed. Only the log tied them to one input, since a snapshot rolls back everything else that the mixer has.

**Fix.** A mixer draws a seed only when it begins an attempt, and hashes into it the election, the joint key and the attempt's whole statement. The same random bytes then give unrelated shuffles of two inputs, and the same shuffle of one.
A custodian's seed already hashed its input, and now hashes the joint key too. All preparation of a shuffle is deleted, with the `precomputed` field of a mixer's status; 04ec118 still has it. The generators are still derived during the poll.

The sealed seed has the same form and makes the same bytes as before, so no format or vector changed. A restart still resumes from the stored steps, and an attempt of release 3.0.0 is abandoned and made again, as it was before this fix.

**Test.** `TestASnapshotAndAForkedBoardGiveNoSecondOutputOfASeed` was expected to fail, and now passes with the same assertion.

**Cost.** Every mixer now computes its re-encryption factors after its input arrives, so that work lies seven times on the path to the result.
In two alternating runs of `bench mix --ballots 100000` on two busy cores, a shuffle went from 2.5 and 2.8 µs of processor time a ballot to 4.3 and 5.9. That adds 13 to 22 processor-seconds to a mix of a million, shared among each mixer's cores.

**Wrong guesses.** We first wrote that nothing could be done. Deriving only the permutation from the input would not do: the same re-encryption then cancels between the two outputs, which leaves differences of input rows to match.

**What this does not cover.** A snapshot from after the close also rolls back the mixer's memory of its pin. With a forked board it can then [decrypt a second list](../restored-mixer-decrypts-twice.md), so the operator's guide still forbids resuming from one.

# A snapshot and a forked board together give a shuffle away (open)

**How it shows.** The fix for [one restored snapshot](seed-with-two-inputs.md) left this, and a later reading of that fix gave it a test. A mixer shuffles, and its operator then resumes it from a snapshot of its memory from before the close.
A forked board hides the first attempt, and the mixer before it announces a list that differs a little. The same seed then shuffles both lists, and the two outputs show where the rows went.
`TestASnapshotAndAForkedBoardGiveNoSecondOutputOfASeed` shows it, and is expected to fail.

**Cause.** A mixer prepares its re-encryptions during the poll, before its input exists. Only the log ties them to one input, since a snapshot rolls back everything else that the mixer has.

**Why it is open.** We first wrote that nothing could be done, which was wrong. A mixer could derive its whole shuffle from its seed and its input. It could then prepare nothing during the poll, and all seven
re-encryptions would lie on the path to the result, one after another. Deriving only the permutation is not enough: the same re-encryption then cancels between the two outputs, which leaves differences of input rows to match.

We did not try it, because it would not make a snapshot safe against the same attackers. With a forked board, a mixer that forgets its pin [decrypts a second list](restored-mixer-decrypts-twice.md), and that has no fix.
It would reduce what they learn, from every vote to the votes that the fork leaves out. The operator's guide forbids resuming a mixer from a snapshot of its memory.

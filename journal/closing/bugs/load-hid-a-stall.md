# Under load, replicas did not notice that nothing came to stand

**How it showed.** In 3 of the first 300 seeds of `TestRandomFalseSnapshotsHaltNothing`, two pairs with [different logs](../../board/bugs/two-states-at-one-position.md) went on applying batches for 30 s, and never asked for a turn.

**Cause.** A replica counts no stall while it is applying, since the delay may be its own. With a working leader and slow batches it is always applying.

**Fix.** Once nothing that it has signed has come to stand for 4.5 s, while the witnesses answer and it is not behind, the stall counts whatever the replica is doing.

**Test.** Seeds 85, 201 and 210 of that test failed before. The case "the same, and they are never idle" of `TestWitnessedFourGoOnThoughALiarHadGivenFalseSnapshots` fails without the fix.

**Cost.** A board that is so overloaded that nothing at all stands for 8 s now begins a turn, which it did not before if its replicas were never idle.

# A disk that was full for seconds ended a mixer

**Who found it.** Two testers of whole elections, both models.

**How it showed.** A mixer's disk was full for six seconds of the poll. The mixer exited, and its votes for the board ended with it, though the guide said that it tries again.

**Cause.** Only the witness retried. The note of how far the mixer has checked the poll is written every 2 s, and a failure of that ended the process.

**Fix.** The note is tried again too. A mixer still stops if it cannot store a chunk of a list, or a pin, since it cannot go on without those. The guide now says so.

**Test.** `TestAFailedWriteOfTheNoteIsTriedAgain`.

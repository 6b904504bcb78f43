# A stale tab replaced a reading

**Found by.** A model that used the desk as a clerk would, in Chromium, on release 5.0.0.

**How it showed.** A second tab, Back or a reload silently replaced the clerk's reading of a paper.

**Cause.** Each clerk's latest form always won.

**Fix.** A form carries the number of keyings that the book had when it was made. It is refused if its clerk has keyed that paper since, or anyone has removed or reopened it. The same reading again gets the same answer, and stores nothing. A different one needs a tick for that paper's number, unless the clerks differ anyway.

**Test.** `TestARepeatedOrStaleFormChangesNothing` fails without the comparison.

**Not chosen.** A token for one use stops a repeat, but not a stale tab, whose token is unused.

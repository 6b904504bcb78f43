# A test's slip of the pen changed nothing, once in 256 runs

**Found by** a full run of the tests, in which `TestChallenge` failed at character 240.

**Cause.** The test put a 7 in each place of a random text. Place 240 is the space before its last byte. If that byte is 77, the text is still whole, with a stray digit after it, and the reader rightly takes it.

**Fix.** The test writes an 8 where a 7 would change nothing. So it now also tries the places that hold a 7, which it skipped.

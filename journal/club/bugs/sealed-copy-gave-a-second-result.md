# A copy from a held result declared a second, opposite one

**Found by** a tester of the fixes for restored clubs, a model. The chair had directed the proxies after the copy was made.

**Cause.** Only a copy from before the close was refused. Directions and papers come after it.

**Fix.** Beside an anchor that knows of a result, every shorter copy is refused, whatever its phase.

**Test.** `TestACopyDecryptsNoSecondList` shows that the refusal comes before the phase is read. Only the tester's script holds a sealed copy.

# A finished export could not be repeated

**Who found it.** A tester of the operator's tools, a model.

**How it showed.** `export` and `results --export` exited with 1 when they were given again.

**The cause.** The index page was taken for a foreign file.

**The fix.** The repeat checks the copy again. It keeps the index page, which may hold times that the nodes have since forgotten.

**Test.** `TestAnExportThatIsKilledInItsCheckGoesOn`, which used to expect the refusal.

# An export had files that a web server could not read

**Found by** a tester of the operator's tools, a model, after `club move`.

**Cause.** The export made hard links to the data folder's chunks, and a link keeps the mode.

**Fix and test.** It copies a chunk that others cannot read. `TestAnExportedChunkIsNoMorePrivateThanANewOne` failed before.

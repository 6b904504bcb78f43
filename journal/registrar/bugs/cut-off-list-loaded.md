# A list that was cut off loaded

**Found by.** A tester of the connectors, a model.

**How it showed.** A file that ended in `b@example.co` loaded, and a code would have gone there.

**Cause.** A missing last line break was only a warning, since many programs write none.

**Fix.** The list is refused if that row alone lacks cells, or its domain or status is the beginning of another row's and no other row has it. A line break vouches for the row.

**Test.** `TestAListThatIsCutOffIsRefused`.

**A limit.** A cut elsewhere in the last cell still only warns. One between two rows shows only by `--expect-members`, or beside another registrar's list.

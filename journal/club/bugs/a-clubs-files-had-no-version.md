# Two of a club's files had no version

Found by a reader of the code, a model.

**How it showed.** `visited` held a bare URL, and `declared` was empty. A later release could not have changed either safely. `restore.json`, `book.json`, the salts, the notes of papers and those of mendings all had a version.

**Fix.** Both begin with their name and version. A club refuses a later `visited`, and still reads an earlier release's. Any `declared` shows a result, since to pass over one could give a second.

**Tests.** `TestAVisitIsReadByItsVersion` and `FuzzVisit`. Nothing reads the line in `declared`, so it has no test.

**Cost.** Nothing.

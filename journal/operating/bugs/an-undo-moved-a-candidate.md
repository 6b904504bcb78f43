# Text that waited behind Undo reached another candidate

A model raised this as a lead, and a test bore it out. The officer removed a candidate, pressed Undo while a slow step was running, and typed a statement for another. The statement went to the candidate who had that place after the undo.

**Cause.** Edits name tables by their places, and only Remove and Move up marked a list as reordered. Undo did not, and nor did text typed in the file itself. Refused text also kept its place, so it showed in the other candidate's field.

**Fix.** When one draft replaces another, the editor marks each list in which a place has changed hands. Text that is refused for this is shown apart from the form. `web/test/officer.test.ts` has the test.

**A wrong guess.** To mark every list at each undo would refuse edits that are safe. The comparison costs nothing that one can notice.

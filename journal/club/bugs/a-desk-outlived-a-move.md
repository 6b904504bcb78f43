# A help desk went on in the folder that a move had closed

Found by a tester of the registrar's office, a model. Release 5.0.0 has it too.

**How it showed.** Clerks recorded envelopes after `club move`, and those never counted.

**Cause.** The move took only the club's lock, and the registrar's commands did not read its mark.

**Fix.** The move needs the book to itself, and no book opens in a folder that has moved.

**Test.** `TestNoDeskGoesOnInAFolderThatHasMoved`.

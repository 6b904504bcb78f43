# The anchor missed work beside a stopped club

It was a known limit of [an earlier fix](an-older-book-started-unasked.md).

**How it showed.** A club was stopped and copied, and the registrar went on working. The copy then started with no question.

**Cause.** Only the club's own process knew where the anchor was.

**Fix.** The folder's mark names the anchor. The `roll` and `paper` commands note the book's commits beside it, each second and as they end. They refuse a folder that is behind, since work there could raise its count past the note. The note is a file of its own, so that no command needs the anchor's lock, which would turn a starting club away.

**Test.** `TestTheAnchorCoversWorkBesideAStoppedClub`.

**A limit.** A desk that is killed leaves its last second unnoted until the next command or start.

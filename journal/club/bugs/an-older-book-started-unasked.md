# A club started from a copy that lacked envelopes

Found by a tester of the registrar's office, a model. Release 5.0.0 has it too.

**How it showed.** Only clerks had worked since the copy. It started beside the true anchor with no question, and the wrong candidate won.

**Cause.** The anchor held only the log's end. The count of the book's commits is in the key folder, which goes back with the book.

**Fix.** A running club copies that count to its anchor each second and as it stops, and refuses a folder with a lower one. Work that a desk does while the club is stopped is noted only at the next start.

A tester of this fix, a model, found that it refused a whole copy, since each start committed an empty import. That is now left out.

**Tests.** `TestAClubRefusesACopyWithAnOlderBook` and `TestAStartThatChangesNothingAgesNoCopy`.

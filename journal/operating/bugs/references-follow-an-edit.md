# An edit on the officer's page left comments and references behind

**Found by** a tester of the pages, a model. A removed candidate's comments passed to the next one. A renamed contest or tag broke the settings that named it, and one message then read `%!q(BADINDEX)`.

**Cause.** Removal kept all comments, and only a group's name was followed. The message had its index before its precision.

**Fix.** A table takes its own comments along. One table now lists every setting that holds another's name. A removed class or group is still left as a mistake for the officer, since a contest without classes would be everyone's. Translations do not follow either, since they may no longer be right.

**Tests.** `TestCommentsAndReferencesFollow`, and "a removed candidate takes their comments and references along" in `web/test/officer.test.ts`.

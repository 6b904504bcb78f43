# Links that were opened apart showed a member's marks

**Found by** a tester of whole elections in Firefox, a model. A member marked with a typed code, locked the page, and only later opened the link. The next person opened both links from the history, and saw the marks.

**Cause.** [The first fix](history-opened-marks.md) sealed such marks under the key of the first visit that had every link, who may be that next person.

**Fix.** That visit seals them under a key that nobody keeps.

**Cost.** A member of a shared device who marks with typed codes, and then opens their links, must choose again. The first screen says so.

**Test.** "links that were opened apart show no marks", in `web/test/aftercast.test.ts`.

# Two registrars marked at once, and one was locked out

**Found by.** A tester of the registrars' work, a model. No release had this bug.

**How it showed.** Both ran `paper mark` on a bureau's file. The one whose entry came second was then told that its folder no longer showed which envelopes were opened, whatever file it gave.

**Cause.** It became the one to pick only as it posted. The register that it then saved left out its note of having begun, so it looked like a restored folder.

**Fix.** The note stays. `TestTwoRegistrarsMarkAtOnce` failed without that.

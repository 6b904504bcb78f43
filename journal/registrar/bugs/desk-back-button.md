# The help desk showed old pages, and took some presses for what they were not

**How it showed.** A tester in real browsers found five faults. After Sign out, Back showed a member's page. After Replace, Back showed advice about the dead code with the box still ticked. Two quick clicks on Replace replaced the code twice. Enter beside a ticked box pressed Save, and gave a banner of success. And when the mail to an old address was put off and there was no postal address, the banner did not say that nobody had been told.

**Cause.** Chromium and WebKit keep even a `no-store` page for Back, and Playwright turns that cache off, so no test saw it. The form did not say which code it had shown. The banner for a save had one wording.

**Fix.** A page that comes back from that cache now empties itself and loads again, by one line of script that the content policy names by its hash. The form bears the code's version, clicks that overlap share one replacement, and a page that showed an earlier code replaces nothing. A save that changes nothing is refused. The banner says when nobody was told.

**Tests.** The test of Back in `web/test/desk.test.ts`, `TestOnePageReplacesACodeOnce` and `TestTheDeskSaysWhenASaveChangedNothingOrToldNobody` all failed before the fix.

**Cost.** The pages had no script, and now have that line. An address still changes when its notice is put off at every try, since a mailbox that stays full must be correctable.

**What failed.** A cookie that changed at every POST cured only Chromium, and `Clear-Site-Data` did nothing for WebKit.

# A corrected name won two linked contests

**Who found it.** A tester of the counting rules, a model.

**How it showed.** The officer corrected a misspelt name, with no warning, and that person was declared elected in both contests.

**The cause.** Links compare the manifest's names, and `officer correct` knew nothing of links.

**The fix.** It refuses a name that would seem to make a link, and says to withdraw the person from one contest or start again. It only warns of one that would seem to break a link, since a name that is wrong in both contests must be corrected one at a time. The log's rules are unchanged, or old records would fail.

**Test.** `TestACorrectedNameCannotMakeOrBreakALinkUnnoticed`. It was seen to fail without the fix.

**A limit.** A misspelling that nobody notices still escapes the link. `preview` lists who stands in both contests.

# The commands name an election by its first title

**How it showed.** After the officer had corrected the title, a tester of the clients saw the first title in the output and receipt of `hustings vote`, in `hustings receipt`, and in the second checker's report. The page, `verify` and `results` give the corrected one.

**Why I left it.** Those programs give the manifest's title, which the fingerprint covers and which a receipt can be checked against with no network. `hustings vote` shows the correction before the member marks anything, and no ballot or count depends on the title.
The officer's guide said that a correction replaces the text, with no exception. It now names these places. No code changed, and there is no test.

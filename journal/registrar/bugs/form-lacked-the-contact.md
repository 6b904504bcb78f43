# The lost-code form lacked the contact

**Found by.** A model that used the pages as a member would.

**How it showed.** `--contact` stood in letters, and not on the form.

**Cause.** The page has only the manifest.

**Fix.** The registrar gives the page that line whenever it collects.

**Test.** `TestTheFormTellsOfAWrongMailPasswordAndGivesTheContact`.

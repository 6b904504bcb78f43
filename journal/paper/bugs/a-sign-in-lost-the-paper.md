# A lapsed sign-in lost the typed paper

**Found by.** A model that used the desk as a clerk would, in Chromium, on release 5.0.0.

**How it showed.** The page promised to carry on where the clerk was, and then showed the search for members. The link to another class dropped the marks too.

**Cause.** The form for signing in carried only a member's addresses.

**Fix.** It carries a typed paper or envelope too, which is shown again, unsaved. The classes are buttons of the form.

**Test.** `TestATypedPaperOutlastsASignIn`, and `TestAnotherClassKeepsTheMarks`.

# A club's restart left out three warnings that the separate commands give

**How it showed.** A tester of the operator's tools found all three.

- A corrected email address got no code, since one had gone to the wrong address, where it still voted. `roll import` says to reissue it, and the club did not.
- One late member on two rows got two votes, without the warning that a first start gives.
- The restart made an amendment that left a ballot box with two members, without the warning of `officer amend` that they cannot vote in secret.

**Cause.** The club calls the same code as those commands, but had its own, shorter way of saying what that had done.

**Fix.** The club now prints the list's description at every start that reads it into the roll, the import's advice from the function that `roll import` uses, and the amendment's effect.
It does not replace the code by itself, since a member who has moved may already hold it.

**Test.** `TestAClubsRestartWarnsOfWhatAnImportWould` runs a real club, and failed without the fix.

**Cost.** A restart before the opening prints a few more lines.

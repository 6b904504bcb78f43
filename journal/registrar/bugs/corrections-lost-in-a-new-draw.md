# A shorter list, or a list that was saved again, put back a corrected address

**How it showed.** A tester of the operator's tools found it. A member's email was corrected while the registrars' lists still differed. `join` with a shorter list then put the old address back without a word, and the code went there. In a club, a spreadsheet turned the old list's ZIP code 02134 into 2134, and the letter with a replacement code went to the old address.

**Cause.** A new draw took every unpublished member afresh from the list, and deleted their history. And [the guard for corrections](corrections-put-back.md) knew an old detail only byte for byte.

**Fix.** In a new draw, a member who has a history takes it to the new slot, with the book's details, under the same rules as any import. The draw fails if a clerk corrects such a member while it asks. A listed name or postal address now counts as old if it shares two thirds of its words with a replaced one, and fewer with the present one. Case, order, punctuation and leading zeros make no difference.

**Tests.** `TestANewDrawKeepsTheCorrectionsOfTheMembersWhoStay`, `TestANewDrawLosesNoCorrectionThatIsMadeWhileItAsks` and `TestAnOldListThatWasSavedAgainPutsBackNoCorrection` all failed before the fix.

**Cost.** A member who moves next door to an old address is kept at the present one, and named, until `--undo-corrections` or the desk changes it. An old address that is rewritten in other words still passes for a new one, and the import names the change.

**What was dropped.** Letting no list change a corrected detail is simpler. But a club's officer who mends one address twice in the member list would then have the code sent to the first mending.

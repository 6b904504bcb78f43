# A member was told that a good paper would not count

**Who found it.** A tester of the registrar's office, a model.

**How it showed.** A member changed class, got new letters and posted the new paper. After an upgrade or a restore, a registrar sent the same codes again, and said that a posted paper "will not count".

**The cause.** Both steps owe a notice, since the first new letter may have had none. They used the wording for a member who can only have the old paper.

**The fix.** If the new slot's letter may have gone, the notice says that a paper with an earlier return code "may not count". A second paper is set aside, so no vote is doubled.

**The test.** `TestNoNoticeDeniesAPaperOfTheNewSlot`. `TestTheUpgradeTellsAMemberWhoseSlotChanged` had demanded the untrue sentence, and now covers a member who has had no new letter.

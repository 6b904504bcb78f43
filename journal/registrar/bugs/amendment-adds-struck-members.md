# An amendment added people whom every registrar had struck

**Who found it.** A tester of the registrar's office, a model.

**How it showed.** Both registrars published a list with four people too many, and then the right one. The officer's one amendment added all four, and a motion lost its quorum: 4 of 11 in place of 4 of 7.

**The cause.** Rule O2 took a removal only for a slot on the roll. So the registrars silently kept their strikes until after an amendment, and a second one was needed.

**The fix.** In version 6, a registrar may remove a slot that it has listed and that has not joined. Once all have, the slot is dropped: it joins as struck, and no amendment counts it. `Publish` also settles after it has listed, since a registrar who never saw the wrong list must list those slots before it can remove them. Older polls keep their rule, and `join` and `roll publish` there say that a second amendment is needed.

**A trap.** The officer's command took every listed slot that was neither a member nor struck for a dispute. The proposal now counts the dropped ones.

**The tests.** `TestOneAmendmentMendsAListThatWasTooLong`, `TestADroppedSlotJoinsAsStruck` and `TestAnOlderPollAsksForASecondAmendment`. The vectors in `v6/dropped.json` and the random walks hold both checkers to the rule.

**The cost.** One rule of the record differs by version. All registrars together can now keep a late member off the roll without the officer, as any one of them could by not listing that member.

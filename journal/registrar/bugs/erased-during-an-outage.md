# A registrar could erase its roll while the poll was open

**How it showed.** A tester of the operator's tools suspected it from the code. With the board out of reach, `roll erase` went ahead once the last closing time that it knew had passed. The poll may have been extended since, and an outage holds it open. No code could then be sent or replaced.

**Cause.** The clock stood in for the result.

**Fix.** The command needs the result, on the board or in the published record, which `--record` names as it does for `mixer erase`.

**Test.** `TestEraseLeavesNoMemberOnceThePollIsOver` used to assert the erasure by the clock. It now demands a refusal there, and erases with a record.

**Cost.** If an election is called off, the registrar deletes the folder by hand.

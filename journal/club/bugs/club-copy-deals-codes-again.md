# A club from a copy dealt late members' codes to one another

Found by a tester of the operator's tools, a model.

**How it showed.** Six members were added after the copy, and again on the new machine, in another order. Their first codes then worked for one another's slots. Return codes for paper had the same fault.

**Cause.** A code depended only on the registrar's key, the slot and the version.

**Fix.** A voting code or return code that is published after a restore entry is derived with that entry's salt. The log shows which codes those are, so a registrar that rebuilds its roll finds them again. A salt for each draw and each replacement would have needed a new field in every such entry and in the registrar's database. A club before version 6 keeps the salt in its key folder.

**Tests.** `TestAClubFromAnyCopyCountsEachMemberOnce`, `TestTwoRestoresOfOneCopyShareNothing`, and for earlier versions `TestReleasedClubFinishes`.

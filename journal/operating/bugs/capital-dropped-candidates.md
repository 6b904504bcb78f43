# One capital in a heading dropped candidates from the ballot

**Found by** a tester of whole elections, a model. An officer added a candidate under `[[contest.Candidate]]`. The ballot then held only that one, and `preview` named no mistake.

**Cause.** The TOML decoder ignores case when it looks for a field, but takes each spelling for a new list. Our check for unknown settings copied its leniency.

**Fix.** A setting must be spelt exactly, and one in capitals is named by its line. To refuse only a file with two spellings would not do, since the officer's page reads exact names, and would show such a setting as empty.

**Test.** `TestASettingInCapitalsIsNamed`.

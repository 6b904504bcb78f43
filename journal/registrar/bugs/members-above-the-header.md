# A sorted list lost the members above its header

**Found by** a tester of the connectors, a model. A sheet was sorted by name together with its header. `roll check` said "Problems: 0", and the poll opened with two of five members.

**Cause.** Every line above the header was taken for a title, unless it had both an id and an email address. A list without ids, or of postal members, never has both.

**Fix.** `titles.go` turns the test round. A row stops the list if it has all that a member needs. Without ids that is only a name, which a title has too, so an empty row below it marks it as a title: no sort leaves one there. A row with an email address, or with a name and a number, stops the list even then. Labels such as `sep=` and `Exported:` pass. The import says how many titles it skipped.

**Cost.** A title directly above the header of a list without ids now needs that empty row, and the message says so.

**Tests.** `TestNoOrderOfRowsLosesAMember` shuffles four kinds of list with their headers. `TestTitlesAreSkippedAndCounted`. Both failed before.

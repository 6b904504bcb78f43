# A club from a copy revived struck members and stolen codes

Found by a reader of the bug reports, and shown by a tester of the operator's tools, both models.

**How it showed.** A struck member and a replaced code each saved a ballot as soon as the copy started, before the operator could repeat those changes.

**Cause.** `--accept-risk` resumed the poll at once, on the copy's roll.

**Fix.** A copy is paused until `hustings club resume`. Only its replica runs, and that writes no entry of its own. The pause is on the disk before the risk is, so no crash skips it.

`--yes` answers that question as it does every other, unless the roll does not follow the list or the close is near. So an operator who leaves `--yes` in the command, against the advice in the refusal, still revives a replaced code. A flag of its own would be left in a service's settings in the same way, and would break scripts that have nothing to repeat.

**Tests.** `TestARestoredClubWaitsForItsOperator`, `TestAClubFromAnyCopyCountsEachMemberOnce`.

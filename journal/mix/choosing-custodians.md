# Choosing for or against custodians

## The problem

With the fourth release's template, any one of seven rival mixers could [see the result and then void the election](the-last-mixer-can-withhold.md). The brief says that a failed mixer only delays the tally.
It also says that one honest mixer keeps the votes secret, and [no design gives both](custodians-and-secrecy.md). An officer who skipped one comment took the first risk unawares.
`preview` also accepted three groups that each ran a mixer and a custodian, so five groups held all that it takes to open the ballots.

## The options

| option | verdict |
| --- | --- |
| Keep no custodians as the default, with a warning | Rejected. That was the fourth release. |
| Always require custodians | Rejected. It takes "any one honest mixer" from a federation that fears collusion more. |
| Refuse a file that has made no choice, and name three in the template | Chosen. Whoever follows the template gets a count that survives a mixer, and the other choice takes a line that says so. |

The rules are in `officer/parties.go`, and apply only when a manifest is drafted. In the manifest's own checks they would have changed the format, and every checker, for a matter of advice.
The comparison of a stored manifest with its file skips them, or an election of an earlier release could not have opened after the upgrade.

A group is known only by its name, compared without case, accents or punctuation. I did not refuse a name that merely holds another, as `join` does when it asks about namesakes,
since "North" and "North East" may well be rivals, and a refusal cannot be answered.

With groups in the template, an officer who set up by hand would have got a manifest without them, and heard of the difference only at `officer start`. So each group in the file must now have its cards.

The same file refuses a new board of four or six, which [can drop saved ballots](../board/bugs/retreat-from-entries-that-stand.md), and survives no more outages than one with a replica fewer.

## Tests

`TestRulesOnParties` has each refusal. `TestGuidesJoining` starts from the template on the real programs, loses a mixer before the close, and verifies the result.

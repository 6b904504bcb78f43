# Silence is not consent

## The problem

`echo n | hustings officer withdraw board 2` withdrew the candidate for good. The fourth release asked its questions only at a terminal, and took every other
case for a yes, so that scripts would not hang. That included the question in `restore` whether the fingerprint was the published one, and the question in `join`
about a stranger's card under the group's name. `hustings vote --mark` also cast when its input ended.

## The options

| option | verdict |
| --- | --- |
| Read the answer from a pipe | Rejected. `join` reads a fingerprint from the same input, and which questions a command asks depends on the election's state, so a line that was meant for one could answer another. |
| Refuse without a terminal, unless `--yes` is given | Chosen. One function, `yesFlag`, asks every question that takes a yes or a no. It prints the question, so that a script's log shows what was refused. |

`--yes` cannot say that a fingerprint is the published one. So `restore` now requires `--fingerprint`, and its question is gone.
`hustings vote` still reads typed words such as "cast" from a pipe, since they name what they agree to. Only the end of its input has stopped being an answer.

## The cost

Scripts need a flag. For `officer extend`, that flag also passes the guard against an extension of more than a month, so a script must check its own dates.

`TestSilenceIsNotConsent` runs the real commands on a club with no terminal, and compares the log before and after.

## A standing flag is silence too

`--accept-risk` was a switch. Left in a service's settings, it skipped the wait for witnesses and issuers at every later restart, and nobody but the operator knew that it had been used.

| option | verdict |
| --- | --- |
| Have it name the log's checkpoint | Not enough. A copy of the data folder that was made during the halt has that very log, and restoring it later is the case that the wait is for. |
| Also note each use in the key folder | Not enough. An issuer that is restored from its backup has an empty log and no notes each time. |
| Hash the log with a random offer, which the use erases | Chosen. The name works once, whatever is restored from before the offer was made. |

Within one process, the consent ends when the replica serves a longer log than it began with. `--without` and `--resolve-split` last for the process, since a replica that sets a branch aside starts over inside it.
The node prints the name when it starts and when it stops, since replaying its consensus folder can lengthen the log in between.

The use is not an entry of the log. That would be the better evidence, but it needs a new kind of entry in both checkers, and an operator who wanted to hide the use could change the program anyway.
So each replica and issuer serves its own list, and `hustings results` asks them all, as it does for the closing time. `TestAcceptRiskWorksOnce` has all of this on real nodes.

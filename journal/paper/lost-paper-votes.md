# Lost paper votes

[The first trial of paper ballots](paper-ballots.md) found two ways to lose a vote, and each got a warning. This removes both, and two smaller faults.

## An old copy of the roll

A registrar that accepted an old copy of `roll/` lost the envelopes that were recorded since. The desk then gave their numbers out again, and `paper mark` went on without them.

| option | outcome |
| --- | --- |
| Keep the envelopes in the key folder, as the clerks are. | Not built. The usual reason to go back to a copy is a lost disk, which takes that folder too. No copy of `roll/` would then hold any envelope. |
| Keep a second copy there, and merge it. | Not built. It saves the clerks' work after damage, but a lost disk would still need the next row, so there would be two mechanisms. |
| Keep only the highest number there, and refuse to go on while any number is lacking. | Chosen. The envelopes themselves are the second copy. |

While the book lacks a number, the desk takes no new envelope, and nothing can be marked. A clerk records each lacking one with the number that is written on it, so a new envelope cannot fill its place.
The desk takes it even if its member has since voted online, or the gap could never close. One that nobody can find is written off by its number.

The count is first written when the roll is first published. So a restored key folder has none, and the registrar must give the highest number with `paper numbered`. A club's `--accept-risk` removes it too, since a club's keys go back with its roll.

Keyed papers need no such count, because the log has one: the marks. `paper attest` and `officer papers` now refuse fewer papers than marks, unless `--missing` says how many envelopes were empty. That also catches a bureau's file that was left out.

What is left: if the key folder and `roll/` go back together, nothing on the machine shows it, as with [corrections](../registrar/the-roll-is-the-latest-list.md). In a club the anchor notices that only if the log has grown since. `paper mark` still prints its total, for clerks to compare with the envelopes.

## A replaced code

A return code carries the version of its voting code, and only the present version counted. So a new email address, a bounce or any reissue voided a paper that was in the post.

| option | outcome |
| --- | --- |
| Keep an envelope that the desk recorded before the replacement. | Not built. It fails for one that is in the post or at a bureau, and the second registrar has no desk. |
| Let every version count, with the latest winning. | Not built. A stranger at a wrong address could then vote for a member who does not. |
| Let every version count until it is cancelled. | Chosen. |

The first registrar mails no return code, so an old mailbox cannot fill an envelope. Only a letter can. Return codes are therefore cancelled when the name or postal address to which they went is changed, or when a person says that the letter is in other hands.
The desk makes its clerk choose, and `roll reissue` has `--cancel-paper`. A member who posts a paper and then moves house is still told to vote again: nothing tells them from a letter that went to the wrong house.
A member cannot count twice, since the log marks a slot once, and only if it has no claim.

One case was easy to miss. After a new email address, the present code has gone only by mail, so a later correction of the postal address replaced nothing, and left the first letter good. An edit now looks at every version that still counts.

The log does not say why a code was replaced, and an old copy may not either. Either guess could be wrong, so `paper mark` names the members whose envelopes depend on it, and waits for `paper decide`.
A flag in the log's entry would have saved that command, at the price of a new format and of publishing whose letter was stolen.

## Two bad envelopes

Each registrar found its own code good in one of two envelopes, so the slot was marked with no paper. To skip what another registrar has refused is not enough, since a later registrar's desk can add an envelope that the first has not seen.
Now the registrar whose entry would complete a mark lists the slot only for an envelope that all the others have accepted. It leaves its own check of any other blank, so one that is corrected later waits for it.

## A held result

The guide said that papers become public at the officer's command, so no promise was broken. But in a society that votes mostly by post, that is the result. The attestations leak it too:
they hold an unsalted hash of the piles, and a thousand papers on one motion have only about half a million likely totals.
A salt would need a new format and a secret that all the signers share. Instead both commands check the files, ask, and then wait for the time in the manifest. Left running, they let the result appear by itself.
The log cannot enforce this, but whoever signs for the papers has read them anyway.

# A motion was carried by votes for other words

## The problem

In a trial, the officer reworded a motion in the middle of the poll, with every registrar's consent. The declaration then called the new words carried, by ballots that had been cast for the old ones. A ballot cannot be cast again, so nobody could put that right.
A withdrawal or correction after the closing time also began the grace period again, which let the officer and the registrars hold a poll open without an extension.

## The options

| option | why not, or why |
| --- | --- |
| Warn the officer, and print both texts in the declaration | The declaration already printed both. The outcome was still wrong. |
| Allow small changes, such as a spelling | No rule can tell a spelling from "not". |
| Count the ballots before and after the change apart | It splits a ballot box by time, which shows how smaller groups voted, and neither part is a result. |
| Refuse once a ballot is saved | Tried first. A correction could still overtake the first ballots on their way, from members who had claimed and had just asked for changes. |
| Refuse once a member has claimed | Chosen. The log takes no claim that has not seen every change, so each ballot is for the final words. It covers the title too, since a motion may have no other text, and every translation. |

Version 7's log refuses such a correction. Version 6's cannot, or a record that an earlier release verified would fail, so the commands refuse it: the officer's, and each registrar's as it agrees.
They take the numbers of claims and ballots from the replicas' status. A consent that was given before the first claim stays valid there, for an officer who uses an older program.

Other texts can still be corrected while a ballot is on its way, which is the limit that [every other change has](../../voting/claims-name-changes.md).

In version 7, all withdrawals and corrections end at the closing time or the stop. The whole grace period then still lies ahead, so nothing has to begin again.

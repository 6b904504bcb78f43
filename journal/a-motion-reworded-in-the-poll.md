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
| Refuse once a ballot is saved | Chosen. It covers the title too, since a motion may have no other text, and every translation. |

Version 7's log refuses such a correction. Version 6's cannot, or a record that an earlier release verified would fail, so the commands refuse it: the officer's, and each registrar's as it agrees.
They take the number of ballots from the replicas' status. A consent that was given before the first ballot stays valid there, for an officer who uses an older program.

A member who has claimed, and whose ballot is the very first and still on its way, can be overtaken by a correction. That is the limit that [every change has](claims-name-changes.md).

In version 7, all withdrawals and corrections end at the closing time or the stop. The whole grace period then still lies ahead, so nothing has to begin again.

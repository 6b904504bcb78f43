# What trying constituencies by hand found

A club of 701 classes, one with over 1,000 changes, and one of 18 weighted classes were held from the guides alone, and the sheets' design was read again.
No count was wrong, and both checkers accepted the first two records. Five things were mended.

| fault | how it showed | choice |
| --- | --- | --- |
| `Newtown` and `New Town` became one constituency, so each one's members voted on the other's candidates. | `hustings preview` showed one class, and no error. | Refuse the second spelling. Comparing spaces everywhere would have made the member list stricter too, where `StAnne` can only mean one thing. Capitals still do not matter. |
| `--store-is-gone` succeeded above 680 classes, and the club then never started again. | The refusal came at the next start, after the journal had been replaced by one that owes a restore entry. | Refuse before the operator is asked. Refusing at every phase was simpler, but a closed poll needs no new keys, so the log is scanned for the approval and the close. |
| One lying replica could stall members who had reserved a ballot. | By reading: nodes checked a word's count against their log, but not its list of changed contests. With that list empty, a device waits for other classes' entries, which no node gives it. | Replicas and fronts check both. An honest replica read the two at different moments, so it now works the count out from the list. A front that holds 1,000 entries cannot check, and relies on the replicas. |
| A front's first 1,000 entries passed for all of them. | By reading: a device knows a full list by its length, and one class's share of it is short. The log still refused a stale claim, but the page missed later extensions and the close. | Such a front gives no list, so devices ask a replica. Holding every entry would be better for the replicas, but the page wants one checkpoint for a list, and a front fetches the whole list at each change. |
| `#N/A` from a failed look-up stood as a candidate. | A workbook with an error cell. | Refuse it, as the member list does. |

One wrong guess: four lots in a row chose the last candidate, which looked like one seed for all contests. Each contest has its own, and it was chance.

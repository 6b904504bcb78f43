# The member's page

## The problem

A poll's page has days, and one ballot. A meeting's has seconds, and sixty. Its member enters once, and the phone then sleeps, is reloaded and loses the hall's network. A round closes with no grace period, so a cast whose answer is lost may or may not have counted, and the next motion may already be on the screen.

## A page of its own

The voting page was 62 bytes under its guard of 100,000, so the meeting page is a second file, which a meeting's manifest names by hash. It has 97,000 bytes compressed.

| option | why, or why not |
| --- | --- |
| A small wallet and cast written for rounds | It would have repeated what took the voting page several releases: two tabs that race, storage that is cleared, a page that is hidden in the middle of a cast. |
| **The voting page's `Voter`, one for each round** | `RoundBoard` gives it the round's URLs, and the keys from the news. The ballot's sections, the form for codes, the receipt and the check on a second device are the voting page's too. |

A poll's pauses between tries grow to a minute, so that a crowd cannot swamp a node that returns. That is longer than a round, so here they stop at 4 s.

The codes are in the tab's session storage. Local storage would also outlast a closed tab, but closing the tab is how people leave a shared computer. We did not ask whose device it is, as the voting page does, since a page that locks after a minute could not follow a meeting.

## Was it in time?

| option | why, or why not |
| --- | --- |
| Call a ballot late once the close is known and no receipt has come | It is false whenever only the answer was lost. The browser test catches it. |
| Believe one intake node's refusal | One group could then tell members that saved ballots were late. |
| Need a majority of all intake nodes, as a poll does | With two nodes and one of them lost, no late member would ever be told. |
| Ask the replicas for the credential | The groups that know the member's slot would learn which ballot is theirs. |
| Read the round's whole log | It proves absence, and shows nothing. But we reckon 12 MB at 20,000 members, and thousands of phones would ask at once just when the intake nodes had failed. |
| **Send the same bytes again, and believe a majority of the intake nodes that are not omitted** | A saved ballot gets its receipt. Until either answer comes, the page says that it does not know. |

After the adjournment the nodes are gone and few phones are in doubt, so those do read the log, and make the receipt from it. The first version left them in doubt for good. It would also have gone on showing "saved" for a round that was voided while the phone slept, so they read the meeting's log too.

Bad news about one round stays above the next until the member dismisses it or casts again. Otherwise a void that is put again within seconds would look like a page that had forgotten the vote.

## Wrong guesses

- We took the round with the highest number for the present one. A prepared motion is put after the amendment that is numbered above it, so the page now follows the order in which rounds open.
- A woken phone asked how a round had ended only if its member had voted in it, which told the issuer so. It now asks about every round that it saw. After a reload it still asks only for those with a ballot, and the specification says that.
- We built a way to switch between two open rounds, and removed it, since the chair's code refuses to open a second.
- The second checker's derivation of a round's manifest was first written from the Go, before the specification had the chapter, and the page shares it. So it is less independent than the rest of that checker. The vectors then found a rule that it lacked: it took a claim from a class with no vote in the round.

## Figures

These are from Chromium, with five groups' servers on the same four cores over loopback, and one member. They show the page's own work, and nothing about a crowd.

| | full speed, 20 rounds | processor slowed four times, 5 rounds |
| --- | --- | --- |
| from the news to the motion on the screen | 33 to 88 ms | 144 to 227 ms |
| from Cast to the checked receipt, with the claim made | 62 to 139 ms | 189 to 342 ms |

The page received about 14 KB in a round, apart from the receipt, against the design's guess of 6 KB. Each piece of news repeats the signed entries of the last four rounds. Its heap grew from 4.8 MB in round 5 to 5.7 MB in round 20, since it keeps each round's receipt.

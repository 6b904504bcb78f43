# Constituencies from a spreadsheet

**The problem.** A church with 1,500 parishes in 40 dioceses would have had to write 1,500 `[[class]]` and 1,540 `[[contest]]` tables by hand, and add a column `class` to its member list. It already has two spreadsheets: its members, with a parish and a diocese each, and its candidates.

## Where the classes come from

A class is a combination of constituencies, and the manifest must list the classes before any key is made. So somebody has to know the combinations early.

| way | verdict |
| --- | --- |
| Every possible combination | 1,500 parishes by 40 dioceses is 60,000 classes, of which 1,500 have members. |
| The spreadsheet gives each constituency's parent | It fits a tree, but not a branch and a trade section that cut across each other. It also cannot show a constituency with no members, or a small one, until the roll is on the board and a new manifest is the only cure. |
| The officer's program reads the member list | Chosen. Every mistake shows in `preview`, before anyone is invited. |

The officer holds no names in the several-party design. So the officer's program reads only the choosing columns, with no id and no questions, and a copy that has only those will do. The price is that this copy must hold just those who may vote, since it is read with no `--eligible`. A club has the real list and its answers, and counts from that.

A member who joins later with a combination that nobody had is refused by name. Spare classes would mend that, but each would be an empty class whose ballot someone must define.

## How a registrar learns the mapping

It could have been given the spreadsheet. But then two registrars could read two versions of it, and nobody would have agreed to it by fingerprint. So the manifest has the headings, and each class has the rows of cells that lead to it. That is about 60 bytes a class, and a phone's sheet leaves it out.

`join` checks the list before there is a manifest, and would ask whether "Parish" marks members who have left. Putting off all questions until the manifest would have made every registrar learn of a bad list hours later. It asks the officer's server for the headings instead. That is only a hint: the list is read again if the manifest says otherwise.

## Choices in the spreadsheet

- **A level on each row.** I first meant to look a name up in every column. But York is a parish and a diocese, and that would have given the whole diocese a vote in the parish, with no error.
- **No filling down.** People often write the constituency only on its first row. After a sort, the same blanks would put candidates in the wrong contests. So a blank is refused. The rule and the seats may stand on any one row, since they cannot move a candidate.
- **An unknown column is refused.** A column headed `quorum` that was silently ignored would change a result.
- **An empty cell in the member list is a mistake** unless the column is named in `may_be_empty`. It usually costs a member a vote.
- **Merging is the column `includes`,** and needs no edit of any registrar's list.

Of 62 ways to save the spreadsheet, 42 gave the same election, 17 were refused with the line and cause, and 3 changed a name on purpose. One of those three was a fault: a terminal's escape character became a space, and is now refused. Of 46 ways to save the member list, 42 gave the same election and 4 were refused.

## Small constituencies

The design that we started from counted tiny boxes by default, and offered `least_ballots` to leave the emptiest ones shut. We did neither. A shut box drops saved ballots, and lets a boycott cancel an election. Counting by default would tell nobody. So a box of under 20 members is still refused, unless the officer merges it or declares it open.

One setting declares them all. It marks only the classes in boxes that are small by the officer's list, so that members of a large parish get no false warning. A parish that shrinks below 20 between that list and the roll still stops the opening. A flag in the manifest, with the warning taken from the real roll, would avoid that, but a device has no proof of a class's size.

With 5,000 contests, some get no vote, and a lot would have elected people whom nobody chose. Treating such a contest as if it had `declare_ties` fails with limits, which have no rule for declared ties. So the count runs as usual, and if lots alone chose the winners, it takes them back. That one rule serves all four counts. I first applied it to every recount too, and a test showed a vacancy left open because the only member with votes had gone. A recount now keeps its lots if the real count had any vote.

## What was slow

All on four cores of a shared machine, with 5,000 parishes, 125 dioceses and 9,926 contests unless it says otherwise.

| step | before | after | cause |
| --- | --- | --- | --- |
| The second checker | 72 s | 20 s | It built a map of all margins for each contest, which took 54 s. Of the rest, 16 s decode the classes' keys. |
| `hustings results` | 7.8 s, with 21 s of processor time | 2.2 s, with 5.8 s | 10,000 files were each synced twice. They can be made again, so they no longer are. |
| A status, at 1,500 | 300 KB | 1.5 KB | It listed every class and thin box, and each open board page asks every 3 s. |
| `preview`, with a million members | | 1.1 s | |
| `roll check` of a million members | 3.4 s with the columns ignored | 5.0 s | It makes one more pass, to fit the classes. |
| `hustings verify`, with one ballot | | 0.9 s | |

Counting, margins and the preview each looked through all boxes, classes or contests for every contest. I replaced those loops by indexes on reading them, and did not time the old ones.

A rehearsal made a client for every class before its first voter, which took 16 s at 5,000 classes. Its worker processes start during the rush, so they now make each when it is first needed.

With all 20 nodes on those four cores, 5,000 constituencies and 100,000 members were set up in 50 s. With a site lost and a cheating mixer, their 5,828 ballots were verified 6.9 s after the close.

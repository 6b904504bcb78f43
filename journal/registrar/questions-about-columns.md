# Leavers are found by a column's shape, and a person decides

**The problem.** A reviewer, a model, started a club with the headings of a real German club program. Two members had dates under `Austritt` and `Sterbetag`. Both were mailed, and their ballots were saved. Spanish and French exports, a column "Membership enabled" and an expiry date of 2018 did the same. `Prénom` was read without `Nom`, so a letter went to "Marie". The import knew leavers by lists of words, which [had been made longer](bugs/members-marked-as-gone.md) [twice](bugs/headings-and-looks-gave-a-vote.md).

**Options.**

| option | why not, or why |
| --- | --- |
| More words | Each language and each program has its own, and a miss is silent. |
| Ask about every unread column | An export has forty. People would learn to answer "ignore" to all. |
| Leave out whoever looks gone | A column of birthdays with gaps has the same shape as one of deaths. A guess takes a living member's vote. |
| Ask where the shape could set members apart | Chosen. A miss of the rules is mostly a needless question. |

**How it works.** Each unread cell gets a shape while the rows are parsed on all cores. A column keeps counters and its first 31 values, so memory does not grow with the list. Rows that an answer has left out are not counted, so one answer often ends other questions. The answers are stored in the book with the import that used them.

The lists of headings for leavers are gone. Words remain in three places, where no shape can do the job:

- In a cell, as in "Lee (deceased)", since names and notes all differ.
- To tell whether `--leave-out` means the yes or the no. Under an unknown heading with both, the question stays, and `--eligible HEADING=VALUE` answers it. Taking the rarer value was rejected: a list of two has none, and an old database holds more leavers than members.
- To spare a question about joining dates or birthdays with gaps. If that word is missing, the cost is a question.

**Wrong guesses.**

- At first `--leave-out Notes` took a column's only text for its mark, and an older test showed that this dropped a "former treasurer". A mark is now one word or symbol.
- A workbook shows 2099 as `12-31-99`, which read as 1999. Date cells are now read from their stored number.
- A column of different words that everyone has asked nothing, to spare a question about towns and trades. But a surname of several words has that shape, and so has a column of notes with one foreign word for a death in it. Any column with words in it now asks, once.
- A given name counted as present if the surname contained it, so Jan Jansen lost "Jan".

**Limits.** Past dates that every member has are taken for joining dates, unless they fall on a few days. Dates of other calendars count as text. A date is compared with the day of the import, so a later list can strike a member whose date has passed since, which needs `--strike` as always.

**Tests.** `TestRandomListsAskExactlyWhereLeaversMayBe` draws 600 lists of 2 to 400 rows in 17 date formats, and four planted bugs fail it. `TestExportsInOtherLanguages` keeps the reviewer's cases with other data.

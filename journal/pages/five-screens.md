# From the link to the receipt in five screens

## The problem

A model that voted as a new member, with one letter and two contests, counted 6 screens, about 550 words, and five secrets or numbers. Several of the words misled: "Reserve your ballot" read as a required step, "Seats to fill" as a limit on ranks, and "Erase and finish" as erasing the vote. A file named "NOT A RECEIPT" came unasked.

`web/test/shortest.test.ts` now counts the visible words of each screen's main part, names and titles included, for four candidates and a motion. It leaves out the masthead and the footer. By that count release 6 had 6 screens, with 524 words on an own device and 570 on a shared one.

| screen | own device | shared device |
| --- | --- | --- |
| start | 69 | 69 |
| ballot | 74 | 74 |
| review | 63 | 66 |
| casting | 30 | 30 |
| receipt | 60 | 60 |
| all | 296 | 299 |

## Which screen went

| option | verdict |
| --- | --- |
| Drop the first screen, and ask whose device it is later | The device counts as shared until then, so a phone would lock and lose its marks. The election's reference would also lose its place. |
| Cast from the review, with no screen between | The marks would stay in view during a cast that its member may leave. |
| Call the cast and the receipt one screen | It changes the count and nothing else. |
| Put a short ballot on one screen | Chosen, for two contests with at most 12 options. It reads like a paper. "Change" on the review still opens one contest with all its tools, such as moving a rank. |

The pause of up to 15 s before the cast stays. It is all that keeps the order of the ballots apart from that of the claims.

## Which words went

Nothing was cut that a member needs in order to act. The recovery code is folded until a cast stalls, since nobody copies 32 characters in 13 s. The check code and its instructions come when the member asks. [The two stay separate secrets](one-place-for-the-check-code.md#one-secret-for-both-jobs-was-rejected).

The warning about few voters is now a question above Cast, whose answer gives the figure and something to do. The first ten voters of every box get it, and for nearly all of them it proves idle. That costs some force: a member who does not open it learns only that there is a question.

The backup file stays, since [dropping it once cost a vote](bugs/recovery-file-on-own-device.md). A box above Cast gives its reason, and is ticked by default.

The first screen no longer lists every way in which a shared device locks. The warning, and the locked page, each say what matters when it happens.

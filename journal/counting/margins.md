# What a margin means

**The problem.** A motion one ballot short of its quorum showed a margin of 7. For 105 votes to 61 against a majority of two thirds, the board page said 6 short and the declaration 17.
The officer was told to compare a number of votes with a number of credentials, one of which could be worth 250 votes.

| meaning | 105 to 61 | why not, or why |
| --- | --- | --- |
| further votes for the losing side | 17 | It says nothing of a motion that met its quorum exactly, or of a code that someone else used. |
| ballots added or taken out | 9 | A stolen code does both at once, so it would count twice. |
| ballots marked differently, added or left out | 6 | Chosen. It is the least of the three, so any number of suspect ballots can be held against it. |

That is too cautious for unused credentials, which can only add ballots, so the report answers that question itself.

The rule uses only the signed result, so that the board page and a reader of the declaration can repeat it. The price is that it does not know how each class voted, and with weights it
may name a class whose ballots were all on the other side. A test searches every way in which five members could vote, and finds the margin never too large.

STV's true margin is expensive to find. The lead for the last seat, used before, was 26 votes for 51, 25 and 24, where one changed ballot can be enough. The closest stage of all is nearly
always a tie between two hopeless candidates, so candidates who together trail the next are treated as one exclusion.

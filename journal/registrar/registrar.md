# The registrar's data

## The problem

Several registrars must give a member the same slot, while the public cannot tell whose a slot is and no registrar learns
another's codes. Their work runs for hours at 6 million members, so it will be interrupted.

## Agreeing on slots

Only the last option was built; the others were set aside on paper.

| option | verdict |
| --- | --- |
| Sort by id, or by its public hash | Anyone with the member list learns who has claimed. |
| Sort by a hash under a secret that the registrars share | The shared file is tiny, but one differing row shifts every later slot, and a digest can say only that the lists differ. |
| The first registrar shuffles, and hands over the ids in slot order | Chosen. It is 54 MB for 6 million ids of 8 digits, and each disagreement is named by id and line. It is trusted for the order alone. |

Codes derive from the key and the slot, which hides a trap. A registrar who loses the folder and imports the same list again
draws new slots. The roll's keys are the same bytes, so publishing looks like a harmless retry, and each member would then be
mailed a second, working code for someone else's slot. So the journal notes how far this folder has published before it
does so, and a folder that finds more on the board refuses to go on. That check is only as good as the view of the board:
the first version asked one replica, which may lag, and it now reads as far as a majority has signed.

## Storage

The first two releases kept the members in one text file, replaced whole, and what was sent in an append-only journal. That needed one writer, so a mailing
locked the folder for days, and each look-up read every member: 3 to 8 s and 0.9 GB at 6 million. [The help desk](help-desk.md) says what replaced it.
A mail is noted after the server takes it; noting it before would turn a crash into a member with no code.

The view of the board is a bit for each slot and the few strikes and reissues, saved with its checkpoint. Without it, each
reissue late in the poll would read every claim and ballot again. Replaying the state machine was not needed, and would
hold all the code keys.

## Reading spreadsheets

Lenient quoting in `encoding/csv` lets one stray quotation mark swallow the rows after it, so quoting is strict. Three more
ways to lose members silently have their own refusals: two stray marks that pair up, rows sorted above the header, and an
email column under an unknown heading. Of 116 re-saved forms of two small lists, 98 read the same, 6 differed as their
change implied or kept the text as typed, and 12 were refused. One refusal blamed the encoding for a zero byte in a name,
and colour codes were half kept; both are now refused by line.

An update first replaced the whole row, so a file of corrected email addresses would have erased names and postal addresses.
It now keeps the columns that the file lacks.

## Mail

`wneessen/go-mail` v0.8.2 needs a newer Go than `go.mod` names. `emersion/go-smtp` gives both the client and the tests'
server, and a plain-text message needs only the standard library's encoders.

## Figures

One run each, of a 327 MB list of 6 million members, with `GOMAXPROCS=4` and the tuned arithmetic, on a shared AMD EPYC whose
32 cores had a load of 30 to 90. The board was three replicas on loopback.

| `hustings roll` | seconds | CPU seconds | peak MiB |
| --- | --- | --- | --- |
| `check --json` | 27 | 35 | 916 |
| `import` | 23 | 28 | 927 |
| `import --slots` | 32 | 38 | 968 |
| `publish`: codes, keys, upload and receipt | 19 | 32 | 752 |
| `export`, without links | 40 | 48 | 840 |
| `reissue` of one code | 8 | 10 | 658 |
| `status` | 7 | 9 | 607 |

Mailing, and reading a log of millions of claims, were not timed at this size.

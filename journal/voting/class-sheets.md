# A phone loads only its own contests

## The problem

The identity was the hash of the manifest, so a phone needed all of it. With 1,500 constituencies that is megabytes, and a withdrawal anywhere
refused every claim in flight, since a claim had to count all of them. The start also listed every thin class, and every change's receipt.

## Options

| option | outcome |
| --- | --- |
| Split the manifest into a small file and a file of contests | Every command, backup, invitation and export that carries one file would have to carry two. |
| Put the sheets' root in the manifest, and keep its hash as the identity | The phone could not check the root without the whole manifest. |
| Keep one manifest, and make the identity the hash of a head that follows from it | Chosen. Only `election.New` and the second checker know of it, and nobody can publish a wrong root, since nobody publishes one. |
| Sheets for every election of several classes | A visit takes two more requests, and `sha256sum` no longer gives the identity. Up to 16 classes keep the plain form. |

The head names the whole manifest by hash, so it binds texts that are on no sheet, and the results page loads the whole by that hash.
A leaf holds its contests' hashes, so a long contest that all classes share is hashed once.

A device keeps the manifest's numbering, with blanks for what it lacks. Renumbering would have been smaller in memory, but entries, boxes' randomness and
withdrawals all use the true indexes, and a shared device may load a second class. Only the stored marks are packed over the member's own contests.

## Withdrawals

A claim counts the changes to its class's contests. A member who claimed early goes by the replicas' signed count instead, and needs to know which of those entries it may skip.
Sending the others' signed entries in place of receipts was rejected: an officer and a front could then pass an unlogged foreign withdrawal off for a logged one of the member's own.
So each word signs the list of changed contests, at two bytes a change.

A start is the same for all members of a class, and is compressed once. It has no class's own changes or number of ballots, since with thousands of classes one of those changes
every moment. A second, small request brings them, beside the sheet and the stamp.

A front still holds only the first 1,000 entries about the poll, over all classes. Beyond those, devices turn to the replicas.

## What a phone loads

In Chromium, a member of one of 1,500 constituencies with four contests received 9.0 KB besides the page before the cast: 6.7 KB of start, 1.1 KB of sheet and 1.2 KB of their class's news.
The start holds the keys and address book that any election has.

## The page's size

Sheets cost the voting page 1,200 compressed bytes, and it had 130 to spare. It no longer has the code for entries that a member never reads, which gave back 1,200.
A few more of the manifest's checks are left to checkers, since the page goes by the identity.

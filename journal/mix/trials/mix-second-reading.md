# A second reading of the faster mix

Two earlier speed-ups of the mix broke three promises. So a reader who had written none of version 5's speed-ups read them, with every test that they changed or deleted. No promise was found broken.

## What was wrong

A mixer or custodian deleted its data folder's `shares/` whole at each start, and `roots/` at the end. A custodian may name any folder, so other people's files could go too. Each now deletes only the files that it wrote.

Two planted bugs passed the tests that were meant for them.

| bug | why it passed | now caught by |
| --- | --- | --- |
| The output of a shuffle by column is never weighed. | A proof that is made for a changed output already fails on its input. The test that changed a list under an honest proof had gone with the kept points. | `TestBothListsAreWeighedWhole` |
| A cached root is accepted up to a factor of √−1. | The wrong roots that were tried were all unrelated to the right one. | `TestARootFileTagsNoRow` |

## What held

- **An upgrade in the middle of a step.** Release 4.0.0 shuffled, proved and decrypted four lists, from 3,100 ballots of ten elements to 1.2 million of one (that one in the test group).
  This release made the same bytes with all, half or none of its stored steps, and with all of them it repeated none.
- **Both checkers agree across blocks.** Records of 32,771 ballots and three columns had two elements swapped in each column of each list, a doubled row, two swapped plaintexts, and a changed or missing last chunk.
  Both refused all ten with the same check and party, and accepted the honest one.

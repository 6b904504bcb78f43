# Paper ballots

## The problem

The only guard against voting twice was to strike each postal voter. In an officer's trial, 10 of 40 members were struck and 12 voted online, and a motion missed a quorum that 22 of 40 had met.

## Marks come after the close

The first sketch let a mark and a claim exclude each other, with the first winning. One forged envelope would then shut a member out. So marks are allowed only after the close, and only for free slots.
A member who claimed and never cast loses their paper, since nobody can tell them from one who cast.

## A return code, and not the voting code

With voting codes in the envelope, a mark could carry a proof like a claim's. But whoever opened an envelope during the poll could vote online with it, so nothing could be recorded before the close.
Nodes would also have to keep the roll's keys past the close. Instead each registrar gives a return code, a tag under its own key, and lists only the slots whose tag it has checked.
It takes every registrar to mark a slot, as it does to forge a claim.

The first plan derived the return code from the voting code. A member could then have made a valid one for another class, and that one envelope would have had the log refuse a whole entry of 5,000 marks.
The tag now covers the class, and only the registrar can make it.

Each registrar can check only its own code. So two envelopes of one member can each look good to one registrar. The envelope file gathers every registrar's verdict, and only the first envelope that all accept is opened.

## Papers are entries, and are published by contest

| option | outcome |
| --- | --- |
| A blob for each box, packed like an online ballot | Not built. The state machine reads no blob, so order and validity would need checks and verdicts of their own in three places. The packing cannot spoil one contest and keep the rest, and a BLT file holds only one contest. |
| Entries first, and then attestations | Not built. One wrong entry could never be taken back. |
| Attestations first, of a chain in which each entry names the next | Chosen. The log holds only papers that everyone has signed for, and the state machine makes every check. |

A pile is the papers that are alike in one contest. That also hides which marks in different contests shared a paper.
A chain that broke a rule only in a later entry could never be finished, so the commands run the whole chain through the same rules before anyone signs.

Entries were first cut at 60,000 bytes. A replica lists 1,000 entries at once, and readers take 48 MiB, so they are cut at 20,000.

A stored ranking keeps its votes in 32 bits. A pile of 5,000 papers at a weight of a million passes that, so piles are split. `TestPaperCountsAsOnlineDoes` has that case.

## Half a million papers

One rehearsal of a million members, with 500,000 voting and 498,993 envelopes, on a ballot of a transferable vote among 24, an approval vote and a motion. All 20 nodes shared three cores.

| from the close | what happened |
| --- | --- |
| 8 to 21 s | 200 entries of marks |
| 33.6 s | the attestations |
| 33.7 to 60.4 s | 437 entries of papers, posted one at a time |
| 61.4 s | the verified result, 0.9 s after the unsealing |

No replica, mixer or checker passed 350 MiB, and `verify` took 0.8 s.

## What a trial from the guides found

Someone who had not read the code held a three-party election with every feature, a club, and one with custodians. The log's rules held throughout. The faults were all between the log and the physical envelopes.

| fault | cause | fix |
| --- | --- | --- |
| Clerks were told to open two envelopes of one member. | A letter that is printed again has the same codes. A bureau's later row was taken for the desk's envelope, which was open already, and replaced it. | An envelope is its number and its codes. The desk's go before a file's new ones, and the desk refuses a member who is marked. |
| A new email address voided a posted paper, and nobody was told. | The envelope was in no member's history, so the desk even said that nobody had used the code. | It is an event of its member. The registrar is warned, and every replacement's mail says to vote again. |
| A contest's papers were attested twice, from a BLT file and a CSV column. | BLT papers have no numbers, and half of the envelopes had no paper in the file. | A contest may not have more papers than its box has numbered rows. |
| An old copy of `roll/` dropped three envelopes, and a motion missed its quorum. | Only the envelopes themselves show what a copy lacks. | `accept-copy` says so, and `paper mark` has clerks count them. |

The second and the last of those fixes were only warnings. [Lost paper votes](lost-paper-votes.md) removes their causes.

That trial missed a fault which the judge found. A mixer that first read the close after the chair had directed saved that direction with the closed poll. At each later start it read it again from the log,
refused it as a second one and exited, so there was no result. The saved poll now ends at the close, as `TestResumeAfterALateDirection` shows.

## Left open

Papers are public from the officer's entry on, which comes before the unsealing. To publish them afterwards would let the officer withhold them after seeing the online votes. With a held result, the commands that sign for them [wait for the meeting](lost-paper-votes.md#a-held-result).

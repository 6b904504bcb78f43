# A later list without its leading zeros gave every member two votes

The fifth release replaced this fix, and closed what it left open: see [the roll is the latest list](../the-roll-is-the-latest-list.md).

**How it showed.** The review of the third release found it. A spreadsheet saved the ids `000001` to `000005` as `1` to `5`. A restarted club took them for five new members and mailed each a second code, without a question. One person voted twice, and the result verified.

**Cause.** An import matched earlier members by id alone, and the search for duplicates saw only one file.

**Fix.** `List.CompareNew` now compares each new row with the book. An id that differs only in its zeros is refused if the two members are alike, or if the earlier one is missing from the list and shares a name or an address. The second rule exists because the book's address may have been corrected since. Other likenesses get a warning. A club's restart names whom it adds or changes, and asks at a terminal. It waits five minutes for the answer, since the codes and the result wait behind it.

The first fix left a gap, which a review of it found. A list whose ids had changed in any other way, as after a move to a new membership system, drew only warnings. A club with no terminal then gave everyone a second vote.
Now a new row is refused if it has the name and address of an earlier member whom the list lacks, and who was not struck. Two people of one name and address must be listed together.
A tester of the operator's tools found the same gap, with ids that a program had respelled as `1001.0` or `1,001`.
A second review found that this still missed a list of ids and names alone, as a club has that hands out its letters. If either member has no address, the name is now enough.

**Tests.** `TestAListOfNamesAloneWithNewIdsGivesNobodyASecondSlot`, `TestAListWithNewIdsGivesASecondSlotOnlyToAStruckMember`, `TestALaterListThatHasLostItsZerosGivesNobodyASecondSlot`, `TestANewRowIsComparedWithTheEarlierMembers` and `TestAClubsRestartSaysWhomItAddsAndAsks`.

**Cost.** An import that adds members hashes every earlier member once more. I first meant to refuse every id that differs only in zeros, but ids are text, and `7` may be another person than `007`. With nothing else in common, that is a warning.

**Two more holes.** A tester of these fixes found both, and cast two ballots through each. A list of ids and email addresses with no names matched nobody, so an address is now enough if either row has no name.
And a mere request for a strike excused a new id, though the member could vote until the amendment. Only a strike that the board shows does so now (`TestARequestForAStrikeExcusesNoNewId`).

**The burden turned round.** The same tester found that a new id still got through with an address that had since been corrected, or with nothing to match by. Each fix so far had added one more way to prove that two rows are one person.
Now a new row must be shown to be someone else than each unstruck member whom the list lacks. The two must have a kind of detail in common, and the row may have no name or address that the member has or ever had, in any order of its words.
One such row stops the whole list. That replaces the rules for members with no name or no address. All seven cases of `TestANewIdMustBeShownToBeSomeoneElseThanEachMemberWhomTheListLacks` gave a second slot before.

The cost is that a late member with an earlier member's name or address needs a list that has both, which on a large roll means the whole list. An import that adds members also reads the history once.

**Ids that are row numbers.** A tester of these fixes put a row into such a list. Every later id passed to the next person, and the last one came in as new and voted twice. The list lacked no id, so nothing was compared.
An import now refuses to give one id the name that it takes from another (`TestAListWhoseIdsHaveShiftedIsRefused`, which failed before).

**Three more ways.** A review of these fixes found them.
- If a row was taken out and only the last member moved up, that passed for a change of name, and they had two votes. A renamed row is now refused if it gains a detail of a member whom the list lacks, and keeps none that tells the two apart (`TestTheLastMemberCannotMoveUpToAnotherId`).
  If they are two people, that takes a list with both.
- `007, Ann Lee` followed by `7, Ms Ann Lee` got only a warning. An id that differs only in zeros from that of a member whom the list lacks is now refused, whatever its details (`TestANewRowIsComparedWithTheEarlierMembers`).
- With `--eligible`, the advice to list both did not help the late child of a lapsed parent, whose row is left out. To count that row as listed would give two votes to a member who has lapsed and joined again. So the refusal stays, and now says what works (`TestTheAdviceHelpsTheLateChildOfALapsedMember`).

**What is left.** A member whose id, name and every address are all new passes for a new member, and no reading of the lists can mend that. The same two files describe a club that one member has left and another has joined, and that one must get a vote.
To refuse every list that both adds and lacks members would only send the registrar to a list of late members alone, which hides the same thing. An import names whom it adds, and counts those whom the list lacks.
`TestAMemberWhoseEveryDetailIsNewGetsNoSecondSlot` is expected to fail.

Two smaller holes were [closed later](members-who-move-between-ids.md).

**On the third release.** `TestALaterListThatHasLostItsZerosGivesNobodyASecondSlot` fails at b7a05b1 with five slots for three members. `TestAClubsRestartSaysWhomItAddsAndAsks` fails there at its first restart, which makes seven members of four.

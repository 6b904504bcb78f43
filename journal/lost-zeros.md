# A later list without its leading zeros gave every member two votes

**How it showed.** The review of the third release found it. A spreadsheet saved the ids `000001` to `000005` as `1` to `5`. A restarted club took them for five new members and mailed each a second code, without a question. One person voted twice, and the result verified.

**Cause.** An import matched earlier members by id alone, and the search for duplicates saw only one file.

**Fix.** `List.CompareNew` now compares each new row with the book. An id that differs only in its zeros is refused if the two members are alike, or if the earlier one is missing from the list and shares a name or an address. The second rule exists because the book's address may have been corrected since. Other likenesses get a warning. A club's restart names whom it adds or changes, and asks at a terminal. It waits five minutes for the answer, since the codes and the result wait behind it.

The first fix left a gap, which a reviewer of it found. A list whose ids had changed in any other way, as after a move to a new membership system, drew only warnings. A club with no terminal then gave everyone a second vote.
Now a new row is refused if it has the name and address of an earlier member whom the list lacks, and who was not struck. Two people of one name and address must be listed together.
A tester of the operator's tools found the same gap, with ids that a program had respelled as `1001.0` or `1,001`.
A second reviewer found that this still missed a list of ids and names alone, as a club has that hands out its letters. If either member has no address, the name is now enough.

**Tests.** `TestAListOfNamesAloneWithNewIdsGivesNobodyASecondSlot`, `TestAListWithNewIdsGivesASecondSlotOnlyToAStruckMember`, `TestALaterListThatHasLostItsZerosGivesNobodyASecondSlot`, `TestANewRowIsComparedWithTheEarlierMembers` and `TestAClubsRestartSaysWhomItAddsAndAsks`.

**Cost.** An import that adds members hashes every earlier member once more. I first meant to refuse every id that differs only in zeros, but ids are text, and `7` may be another person than `007`. With nothing else in common, that is a warning.

**Two more holes.** A tester of these fixes found both, and cast two ballots through each. A list of ids and email addresses with no names matched nobody, so an address is now enough if either row has no name.
And a mere request for a strike excused a new id, though the member could vote until the amendment. Only a strike that the board shows does so now (`TestARequestForAStrikeExcusesNoNewId`).

**What is left.** A list of ids alone cannot be matched. Nor is a member who comes under a new id with an address that has since been corrected, since only present details are compared. No fix for that has been tried.

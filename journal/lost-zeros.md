# A later list without its leading zeros gave every member two votes

**How it showed.** A spreadsheet saved the ids `000001` to `000005` as `1` to `5`. A restarted club took them for five new members and mailed each a second code, without a question. One person voted twice, and the result verified.

**Cause.** An import matched earlier members by id alone, and the search for duplicates saw only one file.

**Fix.** `List.CompareNew` now compares each new row with the book. An id that differs only in its zeros is refused if the two members are alike, or if the earlier one is missing from the list and shares a name or an address. The second rule exists because the book's address may have been corrected since. Other likenesses get a warning. A club's restart names whom it adds or changes, and asks at a terminal. It waits five minutes for the answer, since the codes and the result wait behind it.

**Tests.** `TestALaterListThatHasLostItsZerosGivesNobodyASecondSlot`, `TestANewRowIsComparedWithTheEarlierMembers` and `TestAClubsRestartSaysWhomItAddsAndAsks`.

**Cost.** An import that adds members hashes every earlier member once more. I first meant to refuse every id that differs only in zeros, but ids are text, and `7` may be another person than `007`. With nothing else in common, that is a warning.

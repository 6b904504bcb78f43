# A slot file matched members by id alone

The fifth release replaced this fix, and closed what it left open: see [the roll is the latest list](../the-roll-is-the-latest-list.md).

**How it showed.** A tester of the operator's tools found it, with lists whose ids were row numbers. A registrar restored its roll from a fresh export, in which one member had left and another had joined. The command said "with the same codes", and three members were then mailed one another's. One voted twice.
And two registrars whose lists were sorted differently both published, after which no member could vote.

**Cause.** A slot file had only ids and classes, and an empty book has no members to [compare a list with](members-who-move-between-ids.md).

**Fix.** Each line now ends in two 8-byte hashes, of the member's name and of their email or postal address. An import that follows the file refuses a row that has a detail of another id's, by the same rule as for a later list.
It does not demand that the details match, since each registrar may have its own addresses and its own way to write names.

**Test.** `TestASlotFileGivesNoMemberTheSlotOfAnotherWhoHadTheirId`, whose four wrong lists were all taken before.

**Cost.** A slot file grows by 24 bytes for each member, and is slower: in one run with 500,000 members on three cores, it took 2.0 s to write where it had taken 1.0, and 4.6 s to follow where it had taken 2.8. Whoever holds one can test a guess at a member's name or address. Version 3 of the file, which no release has written, gains the field.

**The first fix refused honest lists.** The same tester gave two registrars 100,000 members, with different kinds of address and 1% of the names different. Six to eight of those names were another member's by chance, and nothing let the list pass.
Where ids have shifted, most of the rows that differ are another's. So if more than 20 rows match no hash of their id, and fewer than half of them match another's, a match by name or postal address is only a warning.
The import also names the first 20 rows that match no hash, since an id may have passed to a new member. `TestANamesakeAmongManyNamesThatDifferIsOnlyNamed` failed before.
A restore from the registrar's own backup refuses such a row unless it is given `--update`, as an import does. The end of `TestARegistrarWhoWasRestoredCanAddMembers` failed before that.
A tester of the last fixes found that `--undo-corrections` did not pass there, though its help says "like --update". Both places now ask one function, at no cost, and the same test failed without it.
I did not go by chains of moves, which a million members would also give by chance.

**What is left.** A shift that hides among a greater number of honest differences gets only that warning, unless an email address shows it. Two lists that share no name or address cannot be compared, and a file of an earlier release has no hashes. Against another registrar's file, a row whose details all differ may be honest, so it is taken with its warning.
No comparison can mend lists with nothing in common, since the same files describe two honest lists. `TestTwoListsWithNoDetailInCommonCannotSwapTheirMembers` is expected to fail.

# The last row "Total members" was taken for a member

**How it showed.** A tester of the operator's tools found it with `roll check`. The row would have got a letter.

**Cause and fix.** Only an id that was just a word such as "Total" was refused. Now one that begins with that word and a space is too, if the row has no email address and no letter in its name or postal address. The first fix lacked that last condition, and a tester found that it refused a member with the id "Total Fitness Ltd".
Any other footer with two cells, such as "Printed by, Jane Smith", still looks just like a member who gets a letter. `roll check` counts those.

**Test.** `TestARowOfTotalMembersIsNoMember` failed without the fix. **Cost.** None is known.

# One member on two rows got two votes with no warning, if the rows differed in word order

**How it showed.** A tester of the operator's tools found it. `007,Ann Lee` and `7,"Lee, Ann"` with one email address passed in one list, and Ann saved two ballots. So did two rows whose postcodes were `02134` and `2134`.

**Cause.** The comparison with members whom a list lacks ignored the order of words and leading zeros, as the manual says. The comparison of two rows that are both on the list had a simpler form of its own.

**Fix.** Both now use the same two forms of each detail. The second row above is refused, and one with an unrelated id gets the warning.
Two rows are still not matched if the name needs one form and the address the other, as with `Lee, Ann` at `AB12CD` and `Ann Lee` at `AB1 2CD`.

**Test.** Two cases in `TestARefusedHeaderNamesItsCause` failed without the fix.

**Cost.** A list that was published with such a pair is now refused by `restore` too, until one row's addresses are blanked. A tester of the fix found that, and the changelog has the step. `roll check` of 500,000 rows with names, email and postal addresses took 8.2 s of processor time and 231 MiB, where it took 5.1 s and 192 MiB. That is one run of each, on a busy machine.

# ERS97 moved a surplus that its rulebook defers

**Who found it.** A tester of the counting rules, a model.

**How it showed.** A separate counter elected other people in 2 of 844 random contests.

**The cause.** Rule 5.2.2 defers surpluses that do "not exceed either" (a) the gap between the lowest two, or (b) the gap above a group that could be excluded together. Hustings [followed pyRCV2](../ers97-falling-quota.md), and always required (a).

**The fix.** In version 6, either clause is enough.

**Test.** `TestERS97DefersASurplusThatCannotSaveTheLowestFew`. It was seen to fail without the fix.

**The evidence.**

- A result sheet made by eSTV 1.49g under ERS97 defers under (b) alone. It is the University and College Union's count of 4 March 2025 for "NEC Members, South, Higher Education". The quota is 296.6 and the leader has 305. The lowest totals are 62, 63 and 191, so the surplus of 8.4 exceeds the gap in (a). Stage 2 excludes the lowest two together, and the leader keeps 305. I read it as extracted in `data/raw/2024-25/pdf_records.json` of the repository bparsia/ucuelections, at commit fbf7a956, and did not see the PDF.
- That was the only stage which tells the readings apart, in the 171 ERS97 sheets that my script read there. Some 15 other stages fitted neither reading, or could not be classed. Several of those have plain errors of extraction, and I did not explain the rest.
- OpenSTV (OpenTechStrategies/openstv, commit ed4a4b4a) says that its ERS97 count was validated against eSTV. It defers whenever any group can be excluded.
- Northern Ireland's rules of 1985, as OpenSTV reproduces them, have the same two clauses, joined by a plain "or".
- The rulebook's model election, from fkhodkov/rankedchoice, has the same stages under both readings. So it was never evidence for the old one.

**Cost.** pyRCV2's stages for `r86` now differ from ours, with the same winners. The tests count that file by the rule of version 5.

**A lead that needed no change.** Under limits, ERS97 excludes a group without asking whether its first exclusion would doom another candidate. The group is one exclusion in the rulebook, and the count checks that the limits can still be met after it.

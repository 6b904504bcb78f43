# Ordinary titles were refused, though an empty row followed them

**Found by** a tester of the fix for [members above the header](members-above-the-header.md), a model. That fix caused it.

**Cause.** Any text under an address column counted as an address, and a date as a member's number.

**Fix and test.** Across an empty row, only an email address, or a number beside a name without digits, makes a member. `TestAnEmptyRowMarksATitle` failed before.

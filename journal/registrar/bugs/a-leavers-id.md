# A late member who was given a leaver's id got no vote, and nothing said so

The fifth release replaced this fix, and closed what it left open: see [the roll is the latest list](../the-roll-is-the-latest-list.md).

**How it showed.** A tester of the operator's tools found it. The last member of a list left, and a newcomer got that number. The import took the row for a change of name and address.
If the leaver had been struck, the newcomer was struck too. If not, the newcomer showed as mailed, and the leaver's code still voted. A struck member who was back on the list under the old id got no word either.

**Cause.** An import never asked whether a row's member was struck, and took any change for a correction.

**Fix.** An update warns if it changes a struck id, or if a named row keeps none of its names and addresses. An import counts the listed members who are struck, and no longer counts a struck member among those who are absent and keep their vote.
It does not refuse these rows. A member can change their name and address at once, and a list may go on naming a member who was struck.

**Left as it was.** A new id that is a struck member's but for its zeros, with the same details, is refused with the words "would get a second vote". The words are not exact, but a spreadsheet must not give a struck member their vote back.

**Test.** `TestAnImportSaysWhoHasNoVoteUnderAnOldId` failed without the fix.

**Cost.** A member who changes every detail at once causes a needless warning.

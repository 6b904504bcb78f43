# A tab said that its choices did not count, though they did

**How it showed.** A tester of the clients cast in one tab and lost the replies, cleared the site's data, and went on in a second tab with the recovery code and other marks. The first tab's ballot was the saved one, but that tab said "The choices that you last saw here do not" count. The count was right.

**The cause.** The second tab knew no press for the saved ballot, so it stored the receipt without the seals of its marks. The first tab loaded that receipt, dropped its own press, and took unknown marks for different ones.

**The fix.** A tab remembers the seals of each press that it has held, by the ballot's ciphertext, and uses them when a receipt has none. The first tab now says that the choices made later in another tab do not count.

**Test.** "a tab knows its own ballot in a receipt that another tab fetched after an eviction" in `web/test/frozen.test.ts` follows the tester's steps in three engines. It was seen to fail without the fix, with the wrong sentence.

**Wrong guess.** The page assumed that a tab which had the press would always be the one to store the receipt, or would share the press through the storage.

**Cost.** A tab holds one ciphertext and its seals in memory for each press. Nothing more is stored or sent.

**What it does not cover.** Marks that are made afresh after a clearing cannot be compared with the earlier ones, as on another device. A tab that shows such marks says that an earlier ballot counts and its own choices do not, even if the member chose the same again.

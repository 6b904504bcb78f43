# One intake node could spoil the receipt that a member keeps

**How it showed.** An intake node added the line `— c2sp.org/tlog-proof AAAAAAAA` under the checkpoint. The member was told that the ballot was saved, and the secret was erased.
Every later check called the receipt invalid. The ballot still counted.

**The cause.** A receipt had two readers. The strict one, used on arrival, ignores a stranger's signature line. The forgiving one, used on a saved or printed receipt,
starts from the last place where the format's name stands.

**The fix.** Both clients pass every receipt that they may keep through the forgiving reader first, and check and keep what it returns. That covers the receipt of a cast,
the one in a `taken` refusal, and the one from a look-up.

**Tests.** `TestAnIntakeNodeCannotSpoilTheReceiptThatAMemberKeeps`, and "an intake node cannot spoil…" in `web/test/letters.test.ts`.

**The cost.** One more pass over each receipt's text.

The review of the third release reported it.

**At the third release (b7a05b1).** The browser test of the fault as first reported was seen to fail there when it was written. That run waited 20 s for each step where the suite waits 90 s, and stopped at its first failed assertion.

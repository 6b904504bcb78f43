# Many wide boxes could use up a custodian's uploads

**Who found it.** A tester of the mixers and custodians, a model.

**How it showed.** It was found by reading, and no election showed it. It would take some 32,000 columns over all boxes.

**The cause.** Each column is a chunk, and costs at least 16 KiB. The allowance counted only its bytes.

**The fix.** Each box's allowance is at least that cost for each column.

**Test.** `TestAStandInHasRoomForAWideBoxOfFewBallots`. It was seen to fail without the fix.

# `officer extend` confirmed a time that was not in force

The review of the third release found it. After extensions to Tuesday and then Wednesday, giving Tuesday again printed "The poll now closes on Tue". The command left the refusal to the board, and the board answers an entry that it
already holds with that entry's receipt. A stop or the close after an extension gave the same false answer.

The command now refuses those three cases itself. It still sends an entry for the present closing time, since an earlier run may have stopped before its receipt. Withdrawals cannot be undone,
and corrections are numbered, so neither has this fault.

`TestAnEarlierExtensionIsNotSaidToBeTheClosingTime` shows it with a real club. The fix costs nothing.

**On the third release.** `TestAnEarlierExtensionIsNotSaidToBeTheClosingTime` fails at b7a05b1, where the command confirms the earlier time.

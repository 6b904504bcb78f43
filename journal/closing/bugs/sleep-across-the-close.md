# A machine that slept across the closing time gave no grace period

A replica measured outages by the monotonic clock alone, which stands still while Linux or macOS sleeps. A club on a laptop would have made its last call the moment that it woke.

The timetable now also counts it as an outage when the wall clock has gone over a second further than the monotonic one. `TestAMachineThatSleptThroughTheClosingTimeGivesAGracePeriod` gives it the two clocks.
It also takes the place of `TestASleepAcrossTheClosingTimeIsAnOutage`, which tested the same thing, and asserts the exact second. No real machine was put to sleep.

The cost: a clock that is put forward looks the same, so that replica waits one grace period, or 68 s if that is more. `TestEveryReceiptAcrossTheCloseIsCounted` moves clocks by hours to bring the close,
so it now has the officer end the poll first. Its ballots still race the close.

The review of the third release reported it.

# An outage that began before the opening did not count

**How it showed.** In a poll of 20 s with a grace period of 10 s, the intake node died 3 s before the opening and returned 100 s later. The last call came 11 s after that, and only 4 of 12 waiting members got a receipt, and 1 of 12 in a second run.
A tester of the close found it.

**The cause.** The timetable measured an outage from the last moment of service, and there had been none.

**The fix.** Until the poll is due to open, every moment counts as one of service. So an outage of any part that spans the opening time is measured from that time.

**Test.** The story "no issuers since before it" in `TestTimetable`. The story "down since before" had the same fault in its expected times, and now waits 68 s for the devices.

**The cost.** A poll that opens late, because the board was down, stays open as after any other outage.

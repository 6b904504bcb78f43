# One junk claim held an idle poll open

**Who found it.** A tester of [the fix for crowds](../../voting/bugs/newcomers-overtake.md), a model. No release had this bug.

**How it showed.** Three issuers each got a spoilt claim every 3 s, which said that it had waited for an hour. The poll was still open 75 s after its deadline, and a newcomer's ballot was saved.

**Cause.** A front reported any wait that a claim stated. I had reasoned that a device can already overstate its wait before `/ready`, and missed that it counts there only while a line stands.

**Fix.** A front takes up a stated wait only while claims stand in line or are being turned away. In a real crowd or a flood, a device can still overstate it, within [a bound](../../voting/bugs/newcomers-look-like-those-who-waited.md).

**Test.** `TestAStatedWaitCountsOnlyInACrowd` failed without the fix. On real processes, the last call now comes after 30 s.

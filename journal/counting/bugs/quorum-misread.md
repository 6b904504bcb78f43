# A quorum was misread, or could never be met

**Who found it.** A tester of the clients and a tester of the counting rules, both models.

**How it showed.** `quorum = 1.000` was a quorum of one, so 3 of 1,200 members carried a motion. "1,000" was refused, and 5,000 was taken with `max_members` 1,000.

**The cause.** The draft printed any TOML value as text, and checked only its form.

**The fix.** A number with a point is refused, commas between thousands are taken, and a quorum above `max_members` is refused. The manifest's checks are unchanged, or old records would fail.

**Test.** `TestAQuorumIsReadAsItWasMeant`. It was seen to fail without the fix.

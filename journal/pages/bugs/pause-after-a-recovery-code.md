# A member with a recovery code paused in the grace period

**How it showed.** A member who went on with their recovery code after the last call still waited for up to 15 s before the ballot left, and could miss the close. A tester of the clients found it by reading.

**The cause.** The wait ran from the signature's arrival, and a device with a recovery code gets that signature afresh.

**The fix.** Neither client pauses for a cast that it checks after the last call.

**The cost.** Such a member's repeated claim and ballot come together, so an issuer that also sees the ballots' times can tell which encrypted ballot is theirs. In the thin traffic of a grace period the pause hid little.

**Test.** The end of "one replica cannot tell a member who holds a recovery code…" in `web/test/letters.test.ts`, and `TestAMemberWithARecoveryCodeDoesNotPauseInTheGracePeriod`.

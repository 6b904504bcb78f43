# A club that was extended in its grace period sent no more codes

**How it showed.** A tester of the operator's tools found it. The mail server was down, and the officer extended the poll in the grace period. If the club had restarted in that period, or a retry had fallen due in it, none of the 25 waiting mails went out, in 4 of 4 runs. A restart after the extension sent them.

**Cause.** The club took the grace period for the end of the poll, though an extension reopens it.

**Fix.** At its start, and before each retry of the mail, the club waits until the grace period has ended one way or the other.

**Test.** `TestAClubThatRestartsInItsLastCallMailsCodesAfterAnExtension` failed before, with real programs. The retry shares the fix, and has no test of its own, but the tester's script for it then sent all 25 mails.

**Cost.** The test takes two minutes, most of it waiting for the close.

**Wrong guess.** My first test never reached the last call. Its grace period was longer than the club had run, so the start counted as an outage and held the poll open.

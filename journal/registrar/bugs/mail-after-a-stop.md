# A reminder that was sent just after `officer stop` named a closing time in the future

**How it showed.** A tester of the clients found it.

**Cause.** A registrar passed over the stop entry, and learned of the end only from the last call.

**Fix.** From the stop on, no letter is written and no mailing begins, a running mailing ends at its next reading of the board, and the help desk says that the poll is about to close.

**Test.** `TestNoMailNamesAClosingTimeOnceTheOfficerHasStoppedThePoll`, which failed before.

**Cost.** If an outage holds a stopped poll open, a member who has lost their code cannot be sent another.

**Two gaps in that fix.** A tester of the last fixes found both.
`roll reissue` still voided a working code after the stop, while the poll took votes and nothing would send the new code. It now asks the same question as a mailing, and refuses. The last step of the test above failed before.
The cost is that a stolen code can no longer be replaced between the stop and the close.

A running mailing sent 55 codes after the stop, against the changelog, and then exited with 0 and no reason. It now ends with an error that names the stop or the close (`TestAMailingThatTheStopEndsSaysSo`, which failed before).
It still reads the board only once a minute, so mail can go out for that long, or longer while the board is out of reach. Those codes are valid and replace none, so I corrected the documents and left the interval.
`TestARunningMailingHearsOfTheStopByItself` is expected to fail.

**Closed in the fifth release.** A mailing now reads the board every 5 s, and the reading itself ends the mailing, so mail that waits for another try stops too. The expected failure demanded at most one more mail
at 10,000 a second, which no reading can meet. The test now holds the mailing still until it has read the stop by itself, for up to 45 s, and then allows only the mails that were under way.

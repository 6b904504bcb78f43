# A reminder that was sent just after `officer stop` named a closing time in the future

**How it showed.** A tester of the clients found it.

**Cause.** A registrar passed over the stop entry, and learned of the end only from the last call.

**Fix.** From the stop on, no code, letter or reminder goes out, a running mailing ends, and the help desk says that the poll is about to close.

**Test.** `TestNoMailNamesAClosingTimeOnceTheOfficerHasStoppedThePoll`, which failed before.

**Cost.** If an outage holds a stopped poll open, a member who has lost their code cannot be sent another.

# Honest custodians decrypted a fork while the honest mixer ran

**How it showed.** The review of the third release found it. A forked board showed custodians a poll of one ballot, and showed the honest mixer nothing after the fork point. The custodians stood in and decrypted, and the real poll kept no trace.

**Cause.** A custodian accepted any mixer's checkpoint that was a prefix of its own log.

**Fix.** A custodian does not decrypt while any mixer answers without showing its close. A dishonest mixer could say that for ever, so `--poll-confirmed` overrides it, for the lost mixer only; `--yes` does not.
The command now verifies the poll before it votes, shows the number of ballots, their digest and the checkpoint, and asks. Each mixer logs the same number and digest.

The first fix was not enough. A mixer served the longest checkpoint that it had been shown, so the board could show it the fork's checkpoint, withhold the entries, and wait for a restart to make it forget.
It now shows a close only once the note in its key folder holds it.

A tester of the fix then found a second hole. The custodian kept nothing between its questions, so a restart of the honest mixer for 2 s turned it from behind into silent, and the custodians decrypted.
A mixer now stays behind until it shows the close, for as long as the command runs. A command that is started afresh while that mixer is down still takes it for lost.

**Tests.** `TestCustodianStillWaitsWhenAMixerThatHadNotSeenTheCloseFallsSilent`, `TestCustodianDoesNotDecryptWhileARunningMixerHasNotSeenTheClose`, `TestAMixerShowsNoCloseThatARestartWouldForget` and `TestACustodianSignsNothingUntilThePollIsApproved`.
`TestReleasedPollsCustodiansStandIn` shows that the real command prints the poll, and stops if nobody answers.

**Cost.** Scripts must give `--yes`. The vote comes only after the poll is verified. If the honest mixer is cut off as well, only the custodians' own comparison helps.

**A third hole.** Another tester saw that the command's first question comes before it knows where the close is. Every answer was compared with a poll of size 0, so a mixer that was behind only then, and down by the time of the decryption, counted as lost.
The custodian now keeps the size that each mixer last showed, and compares it with the close when it is about to decrypt. `TestCustodianRemembersAMixerThatWasBehindAtItsFirstQuestion` failed without that.
The cost is that a mixer which only lagged at the start of the command, and was then really lost, needs the command to be given again.

**What is left.** A mixer that answers none of a command's questions cannot be told from a lost one, which is the case that custodians exist for. The custodians' own comparison of the poll is then the only guard.

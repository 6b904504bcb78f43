# The runbook's step for two lost replicas halted the poll again

**How it showed.** A tester of the operator's tools followed it. It said to remove `--without` and `--accept-risk` once the board was working. The next restart of any of the three replicas then halted the poll, in 3 of 3 tries, and the status named another replica as catching up. With the flags back, voting resumed in 4 s.

**Cause.** Nothing stores that two replicas were given up, on purpose, since each restart without them takes the risk again. The step was wrong.

**Fix.** The runbook now says that the flags are needed at every start while those two are gone. The tester's control, which kept them, is the only test. The status is as it was.

**Cost.** The flags also stay for restarts that nobody watches.

# The board page's result said nothing of a missing or false middle list

**How it showed.** The review of the third release asked that the board page say so when a record of version 3 lacks the list between two partners, or has a false one. After the first fix only "Check in this browser" did.
A reader who did not press it saw a green result. We found that when we compared the fix with the request.

**The cause.** The replicas sign such a result without those lists, and only a check of the whole record shows that one is false.

**The fix.** For version 3 the result panel runs that check by itself, up to 2,000 ballots, and shows what it finds. Until a check has finished, the panel warns that the lists may be missing or false.
For a larger record the warning stays until the reader runs the check, whose finding then appears in the panel too.

**What was rejected.** A field in `/status` would be one replica's unproved word, and would not cover a false list.

**Tests.** Both in `web/test/version3.test.ts`. No node makes pairs now, so for a missing or false list the page's worker is replaced by the checker's report on a stored record.

**Cost.** Each reader of a small result of version 3 downloads the record and checks it.

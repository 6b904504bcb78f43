# `vote --check` hid a paper vote

**Found by.** A tester of the clients, a model.

**How it showed.** A member in whose name a paper was counted read "Nobody has used your codes". So the auditor's test for votes in absent members' names passed.

**Cause.** The command looked only for a claim.

**Fix.** It reads the marks too, and before the close says that papers do not show yet. Its JSON has `on_paper`.

**Test.** `TestABureausPapers`.

# A reservation before the approval blamed the servers

**Found by** a tester of the clients, a model, from reading. Letters may go out before the officer approves the opening. A member who reserved then was told that the election's servers are at fault.

**Cause.** The page had no case for that refusal.

**Fix.** It says that voting is not open yet.

**Test.** "a reservation before the officer's approval blames no server", in `web/test/aftercast.test.ts`, which answers in the issuers' place.

# Three tests that each failed once

**Who found them.** Runs of the whole suite, on busy machines. Their output was not at hand. A model tried to make each fail again.

**`TestALeaversID`** has a likely cause, which c1787f44 had already fixed. For a moment after a receipt, only one replica need have its checkpoint. A mailing that asked the other two missed the amendment, and held the new code back.
With the replicas' checkpoints delayed at random, and the wait for the last replica taken out, 1 of 12 runs failed in that way. With the wait, none of 12 did. Those are few runs, so they show a way to fail, and not that it was the only one.

**`TestMixersPublishTheirSharesWhenOneLetsTheDeadlinePass`** did not fail in 300 runs, with 15 to 60 at once on each core. Nor did it in 145 more, with deadlines of 40 ms and random pauses, in which mixers were moved.
At 60 to a core, a run took over half of the three minutes that the test allows. So it may simply have run out of time, but that is a guess.

**"issuers that lag behind a withdrawal…"** in `web/test/mishaps.test.ts` did not fail with the cluster and three browsers on one core. Nor did 20 repeats with a correction in place of the withdrawal, most of them beside six busy loops.
Reading the page's path from Cast to the news showed no wait without an end. The test itself can stall in two ways. It waits for seven entries, so it stalls if an earlier test has failed before making its change.
And a question that the page had sent before it was hidden may bring the news early, so that the notice covers the next button. Neither was seen, and the test is unchanged.

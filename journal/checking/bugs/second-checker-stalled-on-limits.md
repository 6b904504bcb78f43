# The second checker stalled on overlapping limits

**Who found it.** A tester of the counting rules, a model.

**How it showed.** With 16 skills to cover, it gave no verdict on 60 ballots in 170 s.

**The cause.** Its search neither pruned by the holders who were left, nor reused a result.

**The fix.** It does both, and sorts the kinds of candidate. That record now takes it 2.1 s, against 0.3 s for `verify`.

**Test.** "nine seats cover sixteen skills" in `web/checker/limits.test.ts`. Without the fix it had not ended after 60 s.

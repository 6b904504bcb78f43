# A withdrawal could pass without its dialog

**How it showed.** A member read a correction that existed only in Spanish, and switched to English. A candidate then withdrew, and no dialog opened. The first screen also said "Your marks are as you left them" after a withdrawal had changed them. The review of the third release found it.

**The cause.** The page remembered how many changes had been read, and each language has its own number.

**The fix.** It remembers which ones. The first screen says so if a withdrawal has taken a mark away.

**Tests.** "a change that was read in one language…" in `web/test/mishaps.test.ts`, and "a Cast that stalled before its credential…" in `web/test/interruptions.test.ts`.

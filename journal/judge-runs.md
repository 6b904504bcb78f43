# The judge's runs on the fourth release

The judge and its list of promises were written before any fix, by a model that wrote none of the fixes. This file has every run of it by that check, with the failed and aborted ones.
All were on one virtual machine with 32 cores, which other builds and tests shared unless a run says otherwise.

## What changed in the judge

- Faults that waited for the step "salt chosen" now hit "output released", which came just before it. The scenarios that hit each step hit "attempt begun" in its place. A fault that does not fire now fails its run.
- `middle-down` asked that a mixer is not erased before the replicas hold its list. It now reads the replicas' disks, and demands that three hold every list when the first replica has counted, and again when the mixer has been erased. The other `middle-*` scenarios make the first of those checks too.
- In `moves`, an intake node takes its address to the new machine, since the manifest now fixes that address.
- A visitor makes the page's present requests, which include questions to the issuers and `/can-vote`, and retries on the page's schedule.
- The backlog scenarios also demand 80% of the usual rate in each 10 s while a backlog stands.
- A member who is refused after the officer's stop is excused only if no outage held them up.

No limit or load was changed.

## Trial runs while the judge was being changed

| scenario | verdict | cause |
| --- | --- | --- |
| `control` | did not build | The build with a settable clock used an overlay, which Go refuses in a downloaded toolchain. It now changes a copy of the toolchain. |
| `clocks-ghost` | held | |
| `pair-kill`, `middle-down`, `pair-old-disk` | broke D10, with 19, 548 and 125 members unserved | Starved by my own compiler and tests on the same three cores. The cores were 95 to 100% busy for the whole poll, the judge's own timer of 2 s fired up to 14 s late, and waits grew steadily to 30 to 50 s with no fault. The members missed the grace period of 10 s. Every fault fired, and the mix held with 14 of 14 links. |
| `withdrawal` | held | |

# Why the judge and the rehearsal stay apart

**The problem.** The judge and the rehearsal each start nodes, make voters and imitate the voting page. A review of the fourth release reckoned that merging them would save about 1,200 lines.
It also found the schedule of retries written four times, with nothing to hold the judge's copy to the page.

## What they share now

| shared | held together by |
| --- | --- |
| The client that makes claims and ballots | Both use the package `voter`. |
| Replicas that lie, and mixers that cheat | The judge runs the rehearsal's own, from `hustings-lab`. |
| The requests of a visit | `web/test/visit.json`. Tests hold the real page in Chromium, the rehearsal's devices and the judge's to it. |
| The timings of retries | `docs/specification/vectors/timings.json`. Tests hold the page, the judge and the package `hedge` to it, and the Go client and the rehearsal use that package. |

The judge's tests of those two files used to run only in `make judge`. They now run in `make test`, so a change to the page cannot leave the judge behind unnoticed.

## What stays apart, and why

The merge was not built. These are the reasons.

- **Starting nodes.** The judge sets up an election with the commands that officers and operators type, and can do so with another checkout's program. The rehearsal calls the packages behind those commands, needs no root, and runs across machines.
  With the rehearsal's way, the judge would no longer test the commands, or run on an earlier release.
- **Making voters, and imitating the page.** The judge's verdict rests on its own record of what each voter sent and got. If it shared the code that makes that record, one mistake could blind both.
- **The checks.** The judge is a Go module of its own, so the compiler keeps it out of `internal`. Its checks do not import `voter` either. To share the rehearsal's code, it would have to give up that wall.

The price is about 1,700 lines in the judge. A search of the whole tree for runs of six alike lines found none that the judge and the rehearsal share, outside imports and the fields of structs.
It found no logic written twice in the product either, apart from the unrolled arithmetic. `deadcode -test` found no function that nothing uses.

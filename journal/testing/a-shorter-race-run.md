# A shorter race run, and a shorter wait for the commands

**The problem.** `.ci/run` took 23 minutes on 32 cores. `make test` took 10, of which `cmd/hustings` took 8. `make race` took 13, with 693 s for `audit`, 418 s for the registrar, 357 s for the board and 282 s for the pictures.

## The race run

`audit` needs 34 processor seconds without the detector. With it, over half of the time went in checking the ranges of memory that the vector arithmetic loads and stores.

| two tests of `audit` | processor seconds |
| --- | --: |
| everything watched | 58 |
| the innermost arithmetic compiled without the detector | 8 |

So the Makefile names the packages that are compiled without it: the curves' fields and points, and SQLite's engine. Every test still runs. The detector no longer sees what those packages read or write, so two goroutines that share a point are caught only where other code touches it, as when it is copied or encoded.

**What failed.** The first try reported races that were none. Code that is compiled without the detector calls allocators for fixed sizes, which do not tell the detector that the memory is new. It then took the last owner's writes for a race. `GOEXPERIMENT=nosizespecializedmalloc` sends that code through the general allocator. For a like reason the list has only packages that hand no memory of their own to other goroutines by atomic operations, which the detector would not see either.

Two more things left the run. The pictures' package starts no goroutine. The tests of planted bugs build the package again without the detector, so they only repeated `make test`. Five of them knew that, and now `planttest` skips them all under `-short`.

What remains is spread evenly. A test of the registrar or the board runs a cluster, which takes about a core under the detector for as long as it lasts. So the length follows from how many run at once. That was four in each of 32 packages, and is now eight in each of six, with the longest packages first. Four clusters of the board on 0.8 of a core between them starved, and failed. The tests are compiled earlier, at low priority, beside `make test`.

| option | why not |
| --- | --- |
| Use the portable arithmetic under the detector. | It is several times slower to begin with. It was not timed. |
| Leave `audit` out. | The checker is the most concurrent reader of a record. |
| Run the race tests beside the others. | The clusters would starve if the machine lost half of its time. |

## The commands

The tests of `cmd/hustings` last 4,400 s between them, and use 800 processor seconds. The longest, of 200 s, is a subtest, and Go starts those last. So twelve at once took about 290 s and then 200 s more. Now 24 run at once on 32 cores. The portable arithmetic no longer waits for them, and the web folder runs 14 files at once where it ran 12. No wait was shortened, since the long ones are the waits of the released program that [those tests are about](the-tests-in-six-minutes.md).

The whole package was then run with five tests to a core, which is over six times as crowded as in CI. Only `TestALostRegistrarLeavesAnIncompleteResult` failed. It gave three parties one minute to set up before the poll's closing time, and now gives them 150 s. Its steps and assertions are the same.

# The tests in six minutes

**The problem.** On 24 cores `make test` took 293 s for Go's tests, then 19 s for the portable arithmetic, and then 400 s for the web folder. The aim was six minutes on 32 cores, with no test dropped or weakened.

## Where the time went

The log of that run showed that each suite ended with a long, nearly idle tail.

- `cmd/hustings` took 288 s. All the other packages but `voter` had ended after 195 s. It ran eight tests at once, most of which were waiting.
- Node starts test files in the order of their names. The longest, `letters.test.ts` (247 s) and `tabs.test.ts` (226 s), started about 100 s and 165 s late.

Packages and files were then timed on three cores of a busy machine. The figures for processor time include every node and browser that a test starts.

| what | seconds on 24 cores | processor seconds on three cores |
| --- | --: | --: |
| `cmd/hustings` | 288 | 430 |
| `internal/party/board` | 130 | 296 |
| `internal/party/registrar` | 93 | 340 |
| `internal/party/mixer` | 85 | 58 |
| `internal/rehearsal` | 84 | 810 |
| `voter` | 49 | 132 |

| browser file | seconds | processor seconds |
| --- | --: | --: |
| `staleness.test.ts`: three engines at once | 48 | 100 |
| `engines.test.ts`: three engines in turn | 244 | 273 |
| `accidents.test.ts`: Chromium | 120 | 141 |
| `closing.test.ts`: Chromium | 88 | 91 |
| `paper.test.ts`: Chromium, on a club | 73 | 41 |

The web folder's files take about 3,600 s between them. By these samples they need about 4,600 processor seconds, and Go's tests about 2,600.

## What was changed

No test was changed. On 16 cores or more, three suites now run side by side, and each is narrower than it was alone.

| suite | on 32 cores before | now | seconds, reckoned from the figures above |
| --- | --- | --- | --: |
| the web folder, with the longest files first | 16 files at once | 12 | 300 |
| Go's packages | 8 packages, with 8 tests in each | 4, with 8 in each | 250 |
| `cmd/hustings`, and then the portable arithmetic | one of those 8 packages | 12 tests | 240 |

Whatever the suites share is compiled before they start. With an empty cache, each of the first browser files used to compile the test cluster for itself.

This keeps about 24 of 32 cores busy, where the browser tests alone kept about 20 busy. No schedule of this work within six minutes can use much fewer. But Go's tests now meet a busier machine than they did,
so `SIDE_BY_SIDE=0` runs the suites in turn. The rehearsal's tests have the least margin. Eight of them at once, beside eight of the registrar's on three cores, starved one another, and three failed.
The other packages in the table passed with eight tests at once on those three cores.

## What was not done

| option | why not |
| --- | --- |
| Let tests shorten the waits before a close. | The longest tests wait for `hedge.ReturnTime` and `hedge.VisitTime`, by which members who met an outage get time to come back. Some tests are about those very waits. The others run the released program, which should have no switch that closes a poll early. |
| Run the suites in turn, each packed as tightly as it can be. | That is reckoned at 160 s for Go and 255 s for the longest browser file. |
| Run more tests at once in every package. | The rehearsal's tests would starve sooner. |
| Split the longest browser files. | Each part would start a cluster and three browsers more. With 12 at once, the sum of the files sets the time, and not the longest. |
| Keep Chromium from loading the pop-ups of its address bar. | They cost about 1.1 processor seconds for each window, which is reckoned at a twentieth of the suite. `--disable-features=WebUIOmniboxPopup,WebUIOmniboxAimPopup` saves that. But Playwright passes the same flag, with features that bear on storage and painting, and a second one may replace its list. |

The first guess was that the browsers' spinners, painted in software, took the processor. That was not followed up, since the samples showed a larger cost: the five replicas of a nearly idle cluster take a third of a core between them.

## `make quick`

It leaves out the browsers, and each package or file that took more than half a minute on 24 cores. The lists are in the Makefile and in `web/test/run.ts`. A new test is in `make test` without being listed anywhere.

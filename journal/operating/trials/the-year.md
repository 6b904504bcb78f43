# A federation's year on separate machines

## The questions

One machine cannot hold a list of six million beside fifty elections. So on a few machines first: do calls still open quickly when the standing list has six million members?
Then, with a machine for each group: does one charter hold the national election through the loss of a site, with 49 small elections beside it, and then a meeting? And do 60 million members still open, vote and count?

## Small calls on a large list

The first trial had five machines, and both registrars shared 8 cores. The national election opened 62 s after its call. But a call for 20 members took 47 s, and with one call every 5 s the queue only grew.

Each call reads the whole standing list to find its electorate, and checked every row again as an import does, at 7 µs a row. The list had already been accepted, so a row that the office's column leaves out is now passed over. That costs 0.7 µs a row, most of it for reading the CSV.
The same calls then opened in 4.9 to 7.6 s, until the two machines that held all 17 replicas, issuers and mixers were full. An index by branch would be quicker still, but is a second stored format for the list, so it was not built.

## The year

There were 27 machines of 8 cores: one for each replica, issuer, intake node and mixer, six for the voters, and one for both registrars, the officer and all fifty checkers. They were AMD EPYC with AVX2 only, 2 ms apart, on links of 1 Gbit/s. Other tenants took up to 8% of a server, and 22% of the registrars' machine. It ran once, at d186fe05, and release 6 cannot hold it.

A workload has either elections or rounds, so the rehearsal was patched to keep its charter and folders for a second run. The servers thus restarted before the meeting. The patch also sent 25% of the voters in the last twelfth, and not 40%, since these processors had fallen behind at 12,000 a second before. I changed that a minute into a first start, before any poll had opened. Voters derived their codes, and the registrars had mailed only 545,000 when the polls ended.

| | the national election | 49 small ones | the meeting |
| --- | --- | --- | --- |
| members | 6,000,000 | 20 to 10,000 each | 20,000 present |
| seconds from the call to the opening | 183 | 11 to 25 | 7.7 |
| ballots, all saved and counted | 3,767,530 | 25,613 | 359,284 in 20 rounds |
| seconds from the close to a verified result | 83.9 | 0.42 to 2.94, with a median of 0.79 | 1.88 to 3.22, and under 3 in 19 rounds |

Both histories passed their checks, every eligible voter had a receipt, and `hustings verify` accepted the archive of all 51 calls. Each poll closed up to 70 s after its closing time, since some voters take a credential and leave.

**A site was lost** for two minutes while all fifty were open, and came back with empty disks. The national election's median wait was 0.38 s, its p99 14 s, and the longest 41 s.

| period | receipts a second | the worst second's median wait | its p99 |
| --- | --: | --: | --: |
| before the fault, after the first half minute | 2,350 | 0.58 s | 1.0 s |
| while the site was away | 2,350 | 1.9 s | 11 s |
| the minute in which it came back | 2,140 | 16 s | 32 s |
| the next four minutes | 2,400 | 4.1 s | 14 s |
| the rush before the closing time | 8,700 | 7.3 s | 29 s |

**The return cost more than the loss.** The likely cause is that one machine starts fifty replicas at once, and they all fetch their logs while voters are sent to its issuer. That was not profiled, and is not fixed. The calls also missed their 20 s at times, on a machine that ran both registrars and the checkers.

## Sixty million members

The same machines then held one election of 60 million members, outside a charter. It opened after 352 s. Its 198,326 ballots came at 5,000 a second, with a median wait of 0.18 s and a p99 of 0.41 s, and were verified 11.0 s after the close. The history passed its check.

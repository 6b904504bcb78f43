# A federation's year on separate machines

## The questions

One machine cannot hold a list of six million beside fifty elections. So on a few machines first: do calls still open quickly when the standing list has six million members?
Then, with a machine for each group: does one charter hold the national election through the loss of a site, with 49 small elections beside it, and then a meeting? And do 60 million members still open, vote and count?

## Small calls on a large list

The first trial had five machines, and both registrars shared 8 cores. The national election opened 62 s after its call. But a call for 20 members took 47 s, and with one call every 5 s the queue only grew.

Each call reads the whole standing list to find its electorate, and checked every row again as an import does, at 7 µs a row. The list had already been accepted, so a row that the office's column leaves out is now passed over. That costs 0.7 µs a row, most of it for reading the CSV.
The same calls then opened in 4.9 to 7.6 s, until the two machines that held all 17 replicas, issuers and mixers were full. An index by branch would be quicker still, but is a second stored format for the list, so it was not built.

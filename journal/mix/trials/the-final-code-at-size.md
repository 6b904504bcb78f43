# The final code at size

## The questions

1. The fronts now [pace new connections](../../voting/a-crowd-at-bounded-cost.md). Do they still take a jump to 30,000 devices a second? One machine holds only 2,000, so this needs the machines of [the earlier run](../../voting/trials/rush-on-separate-machines.md).
2. Does a stopped poll of 6 million ballots that 3dc2007e made upgrade and finish? Its twenty data folders do not fit the one machine's disk. This needs a machine for each node, and four to fill the poll.

## The answers

Each is one run at 93c31fd6, and passed its history check.

1. Yes. The median wait was 0.37 s and the p99 1.01 s, which just misses the goal of 1 s. The worst 10 s had a p99 of 1.26 s, where the earlier run had 2.20. But the generators were on time in this run, so that is no gain of the fronts'.
2. Yes. All 5,949,788 ballots were counted. The board was back within 28 s of the start, and the issuers served within 69 s, since they read the whole log once. The checker accepted the result 50.8 s after the close.

The rush's machines stood idle for about 17 minutes before I gave them back, which wasted about 130 core-hours.

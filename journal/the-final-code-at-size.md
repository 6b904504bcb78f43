# The final code at size

## The questions

1. The fronts now [pace new connections](a-crowd-at-bounded-cost.md). Do they still take a jump to 30,000 devices a second? One machine holds only 2,000, so this needs the machines of [the earlier run](rush-on-separate-machines.md).
2. Does a stopped poll of 6 million ballots that 3dc2007e made upgrade and finish? Its twenty data folders do not fit the one machine's disk. This needs a machine for each node, and four to fill the poll.

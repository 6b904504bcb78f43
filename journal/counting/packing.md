# Packing marks into group elements

## The problem

Every cost of the mix grows with the width of a ballot, and a ballot of more than 256 elements is refused. Each marking must
also have one payload.

## Options

Bits for a contest, worked out from the formulas. An element carries 240.

| contest | a field for each mark | a bit for each candidate | markings numbered without gaps |
| --- | --- | --- | --- |
| STV, 24 candidates | 120 | | 81 |
| STV, 54 candidates | 324 | | 239 |
| STV, 1,000 candidates | 10,000 | | 8,531 |
| approval, 3 of 7 | 9 | 7 | 6 |
| approval, 1 of 1,000 | 10 | 1,000 | 10 |
| approval, 100 of 1,000 | 1,000 | 1,000 | 465 |

Fields also need rules against repeats, gaps and unsorted marks, and a second checker must get each of them right. With no gaps
there is one rule: a number past the last marking is spoiled. So that was chosen, with the contests as digits of one number.

## What it costs

Decoding needs big integers. On 8 cores of an AMD Zen 5, 6 million ballots of three contests unpack in 0.8 s, which happens
while the shares are still being checked, and count in 0.2 s. With one contest of 1,000 candidates and 100 seats, that is 1.2 s and 0.9 s
(`go test ./internal/count -run '^$' -bench SixMillion`).

Large approval contests use a table of binomial coefficients, of some tens of megabytes at the limit. It is built on first use,
so that reading a manifest does not pay for it.

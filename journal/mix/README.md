# The mix

The mixers shuffle and decrypt the ballots. This is the time from the close to the result, and [where the time goes](trials/where-the-time-goes.md) has its latest measurements.

- [The shuffle proof](shuffle-proof.md) is [cut into bands](banded-shuffle.md), with [masks and a check before release](proof-masks.md). [The decryption](decryption-proof.md) publishes plaintexts and one joint proof.
- [A mixer's restarts](mixer.md) never give two versions of one shuffle. [Custodians](choosing-custodians.md) can stand in for a lost mixer, at [a price in secrecy](custodians-and-secrecy.md).
- [The critical path](critical-path.md) and [the processor time](processor-time-of-the-mix.md) led to [window sums](window-sums.md), [encoding without roots](encoding-without-roots.md), [hops by column](columns.md) and [lists by column](lists-by-column.md).
- A small poll waits for only [three entries in a row](three-entries-in-a-row.md), and its hops use [warm links](warm-links.md). A mixer's [own checks are light](lighter-own-checks.md), and [what is left of its time](what-is-left-in-a-mixer.md) is mostly field products.
- The arithmetic is [ristretto255 on SIMD](arithmetic.md), with [its formulas written once](avx2.md). Lists move through [a relay](relay.md) whose [transfers follow the link](transfers.md).
- Thousands of ballot boxes are mixed [in stacks](boxes-in-stacks.md), where each once had [a chain of its own](many-boxes.md).
- [Paired proofs](pairs.md) and [hops by halves](hops-by-halves.md) were built, and are no longer used.
- Three limits remain: [a mixer can withhold the result](the-last-mixer-can-withhold.md), [a fork can have one ballot decrypted](a-fork-of-one-ballot.md), and [a restored mixer can decrypt twice](restored-mixer-decrypts-twice.md).

## Measurements and trials

- [A mixer's memory after a cheat had not been measured at size](trials/a-mixers-memory-after-a-cheat.md)
- [The baseline](trials/baseline.md)
- [Close to verified at 6 million ballots](trials/close-to-verified.md)
- [A review of the cryptography](trials/cryptography-review.md)
- [The fifth release's board and mix on separate machines](trials/fifth-mix-on-separate-machines.md)
- [A second reading of hops by halves](trials/halves-second-reading.md)
- [A second reading of the faster mix](trials/mix-second-reading.md)
- [Sixty million members on separate machines](trials/sixty-million.md)
- [Small polls and many boxes](trials/small-polls-and-many-boxes.md)
- [A second reading of window sums, and of encoding without roots](trials/sums-second-reading.md)
- [The final code at size](trials/the-final-code-at-size.md)
- [The mix beside the fourth release's, on the same machines](trials/the-mix-beside-the-fourth.md)
- [The tail of the mix](trials/the-tail-of-the-mix.md)
- [Where the time goes](trials/where-the-time-goes.md)

Each bug has a file in [bugs](bugs), which is named for how it showed.

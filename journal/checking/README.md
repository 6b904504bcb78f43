# Checking a record

Anyone can check a record again, with either of two programs.

- [The checker](checker.md) shares its engine with the nodes. [The second checker](second-checker.md) was written from the specification alone, and [both are held to one verdict](checkers-agree.md).
- [A fault on the way](transport-is-not-the-record.md) is no fault of the record.
- [The limits of the design](limits-of-the-design.md) and [the promises that were narrowed](narrowed-promises.md) say what a verified record does not show.

## Measurements and trials

- [The limits, read again for the sixth release](trials/limits-read-again.md)

Each bug has a file in [bugs](bugs), which is named for how it showed.

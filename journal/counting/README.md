# Contests and the count

The count is a pure function of the decrypted papers and the manifest.

- Marks are [packed into group elements](packing.md). Members fall into [classes](classes.md), whose [boxes may be thin](thin-boxes.md).
- [A contest has rules of its own](a-contests-own-rules.md). [Meek](meek-by-routes.md) and [ERS97](ers97-falling-quota.md) are counted by both checkers, and [the second count](second-count.md) was written from the specification.
- [Constituencies come from a spreadsheet](constituencies.md), and [each one's result can be proved alone](a-result-in-parts.md).
- A declaration says [what its margin means](margins.md).

## Measurements and trials

- [What trying constituencies by hand found](trials/constituencies-tried-by-hand.md)

Each bug has a file in [bugs](bugs), which is named for how it showed.

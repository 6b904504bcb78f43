# Two mixers could keep their own proofs off the record

**How it showed.** The judge and the review of the third release both found it. In version 3 a pair of mixers joined the chain without the list between them. After power cuts one record had only 8 of its 14 links checkable alone.
Even once honest mixers stopped pairing, two colluders could still have paired around a false list.

**Fix.** In version 4 a completion has no salt, and there is no middle-list entry, so a pair cannot be written down. Both checkers refuse those bytes under L1.

**Tests.** `vectors/v4/log.json` and `vectors/v4/checker.json`, in both checkers. Nothing makes pairs any more, so version 3's checks are now tested on records that the third release's
prover made: the vectors in `v3`, and `audit/testdata/pairs.json` for other numbers of mixers. The tests in `audit/pairs_test.go` assert what they did before, but for the count of
`TestPairsAtEverySizeReadNoMiddleList`, which is now compared with the record's signed result. The random elections that both checkers judge no longer have pairs.
Commit b7a05b1 has the code that made those records.

**Cost.** The checkers keep their code for pairs, for the records of version 3.

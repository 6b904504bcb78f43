package count

// Older names each way in which an older record is counted differently, so that it
// keeps its signed result. The zero value is today's count. docs/specification/versions.md has the rules.
type Older struct {
	// DrawsTies: DeclareTies stops only a lot for the last exclusion, and "Re-open nominations" may lose a tie to anyone.
	DrawsTies bool `json:"draws_ties,omitempty"`
	// SurplusFirst: ERS97 defers a surplus only under clause (a) of its rule 5.2.2.
	SurplusFirst bool `json:"surplus_first,omitempty"`
	// FreshLots: the count without limits does not repeat the lots of the real one.
	FreshLots bool `json:"fresh_lots,omitempty"`
	// DrawsUnvoted: lots fill the seats of a contest in which nobody has a vote.
	DrawsUnvoted bool `json:"draws_unvoted,omitempty"`
	// ReopenExcuses: no paper that marks "Re-open nominations" is short.
	ReopenExcuses bool `json:"-"`
}

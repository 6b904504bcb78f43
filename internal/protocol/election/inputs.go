package election

import "slices"

// InputLogged reports whether the list that a statement shuffles is on the record, given the log's notices.
// The first shuffle's is taken to be, since any input but the ballots can never join the chain.
func InputLogged(notices []Notice, s Shuffling) bool {
	return s.Position == 0 || slices.ContainsFunc(notices, func(n Notice) bool {
		earlier := ShuffleOf(n.Entry)
		return earlier != nil && earlier.Box == s.Box && earlier.Output.Index == s.Input
	})
}

package election

// A stackList names one of a stack's lists.
type stackList struct {
	box  int
	list Hash
}

// LacksInput reports whether an entry is a shuffle of a list that is not on the record, so that nobody could judge it.
// The first shuffle's is taken to be there, since any input but the ballots can never join the chain.
func (s *State) LacksInput(entry Entry) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	c := ShuffleOf(entry)
	return c != nil && c.Position > 0 && !s.outputs[stackList{c.Box, c.Input}]
}

// Feeds reports whether one entry's output is another's input.
func Feeds(earlier, later Entry) bool {
	a, b := ShuffleOf(earlier), ShuffleOf(later)
	return a != nil && b != nil && a.Box == b.Box && a.Output.Index == b.Input
}

// Expects reports whether an entry could come next, or else is a completion that could follow its own attempt.
func (s *State) Expects(entry Entry) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if c, ok := entry.(*Completion); ok && s.peek(&Attempt{Mixer: c.Mixer, Number: c.Number, Shuffling: c.Shuffling}).Refusal == nil {
		return c.checkForm(s) == nil
	}
	return s.peek(entry).Refusal == nil
}

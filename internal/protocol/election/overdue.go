package election

import (
	"cmp"
	"errors"
)

// This file holds the two time limits that keep a lost key from leaving saved ballots uncounted for ever.
// The log has no clock, so those who sign and those who decrypt apply them, each by their own.

// defaultLimit is 14 days, in seconds.
const defaultLimit = 14 * 24 * 60 * 60

// PapersLimit is the number of seconds for which the count waits for the paper ballots, or 0 if there are none or it waits for ever.
func (m *Manifest) PapersLimit() int64 {
	if !m.Rules().TimeLimits || !m.TakesPaper() {
		return 0
	}
	return cmp.Or(m.PapersBySeconds, defaultLimit)
}

// EndLimit is the number of seconds after the closing time from which the replicas may end the poll, or 0 if they never may.
func (m *Manifest) EndLimit() int64 {
	if !m.Rules().TimeLimits || !m.HasStamps() {
		return 0
	}
	return cmp.Or(m.EndBySeconds, defaultLimit)
}

func (m *Manifest) validateLimits() error {
	switch {
	case (m.PapersBySeconds != 0 || m.EndBySeconds != 0) && !m.Rules().TimeLimits:
		return errors.New("papers_by_seconds and end_by_seconds are new in version 7")
	case min(m.PapersBySeconds, m.EndBySeconds) < 0 || max(m.PapersBySeconds, m.EndBySeconds) > year:
		return errors.New("papers_by_seconds and end_by_seconds must each be from 1 to a year")
	}
	return nil
}

// PapersBy returns the earliest second at which the papers may be given up, or 0 if they never may. It counts from the
// closing time as last extended or postponed, or from the end of a hold. A stop does not bring it forward.
func (s *State) PapersBy() int64 {
	if s.e.PapersLimit() == 0 {
		return 0
	}
	return max(s.Schedule().Closing, s.e.HeldUntil) + s.e.PapersLimit()
}

// ReplicaEnd is an End that the replicas sign, once an outage has held the poll open for the manifest's limit.
type ReplicaEnd struct{ End }

// Kind implements Entry.
func (*ReplicaEnd) Kind() Kind       { return KindReplicaEnd }
func (x *ReplicaEnd) key() uniqueKey { return uniqueKey{kind: KindReplicaEnd, subject: x.Deadline} }

package election

// Restart records that the replicas started again without one of them. The absent
// replica may have signed a checkpoint that has not reached the witnesses yet. That
// checkpoint cannot include this entry, so a witness that has cosigned a log with this
// entry will refuse it.
type Restart struct {
	// Epoch names the restart. It is drawn at random.
	Epoch int64
}

// Kind implements Entry.
func (*Restart) Kind() Kind { return KindRestart }

func (x *Restart) fields(c *codec) { number(c, &x.Epoch, 6) }

func (x *Restart) key() uniqueKey { return uniqueKey{kind: KindRestart, subject: x.Epoch} }

func (x *Restart) apply(s *State) { s.lastEpoch = max(s.lastEpoch, x.Epoch) }

// A LastRestart is the highest epoch that a log's restart entries name, and the log's size just after that entry.
type LastRestart struct{ Epoch, Size int64 }

// LastRestart returns the log's, which is zero if it has no restart entry.
func (s *State) LastRestart() LastRestart {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.lastEpoch == 0 {
		return LastRestart{}
	}
	return LastRestart{s.lastEpoch, s.taken[(&Restart{s.lastEpoch}).key()] + 1}
}

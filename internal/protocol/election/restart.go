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

package election

// KindRestart is the kind of a [Restart].
const KindRestart Kind = 50

func init() {
	define(map[Kind]kindInfo{
		KindRestart: {"restart", Board, Setup, Mixing, func() Entry { return new(Restart) }},
	})
}

// Restart says that the replicas started again without one of them. No log that
// was signed before then holds this entry, so a witness that has cosigned it
// refuses whatever the absent replica may still have had on its way.
type Restart struct {
	// Epoch names the restart. It is drawn at random.
	Epoch int64
}

// Kind implements Entry.
func (*Restart) Kind() Kind { return KindRestart }

func (x *Restart) fields(c *codec) { number(c, &x.Epoch, 6) }

func (x *Restart) key() uniqueKey { return uniqueKey{kind: KindRestart, subject: x.Epoch} }

package election

import "slices"

// Delivery is a registrar's report of how many members it has sent codes to. It names
// no slot and nobody can check it. It has no effect on the roll or the count.
type Delivery struct {
	Registrar int `json:"-"`
	// Number rises with each of the registrar's reports. It is 0 where there is none.
	Number int `json:"number"`
	Sent   int `json:"sent"`
	Unsent int `json:"unsent"`
}

// MaxDeliveries is the highest Number of a Delivery.
const MaxDeliveries = 10_000

// Kind implements Entry.
func (*Delivery) Kind() Kind { return KindDelivery }

func (x *Delivery) fields(c *codec) {
	c.party(Registrar, &x.Registrar)
	number(c, &x.Number, 2)
	number(c, &x.Sent, 4)
	number(c, &x.Unsent, 4)
}

func (x *Delivery) key() uniqueKey { return keyFor(KindDelivery, x.Registrar, x.Number, 0) }

func (x *Delivery) check(s *State) *Refusal {
	switch last := s.roll.deliveries[x.Registrar].Number; {
	case x.Number <= last:
		return refuse(OutOfOrder, "%s has already made report %d", Party{Registrar, x.Registrar}, last)
	case x.Number > MaxDeliveries:
		return refuse(TooLarge, "a registrar makes at most %d reports", MaxDeliveries)
	}
	return nil
}

func (x *Delivery) apply(s *State) { s.roll.deliveries[x.Registrar] = *x }

// Deliveries returns each registrar's latest report, or nil if the election's version
// has none. A registrar that has made no report counts as having sent nothing.
func (s *State) Deliveries() []Delivery {
	if !s.e.Has(KindDelivery) {
		return nil
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	reports := slices.Clone(s.roll.deliveries)
	for i := range reports {
		if reports[i].Number == 0 {
			reports[i].Unsent = s.summary.Members
		}
	}
	return reports
}

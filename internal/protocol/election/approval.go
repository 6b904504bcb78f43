package election

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
)

// This file holds the entries by which the officer agrees to one exact roll.

// A Proposal describes the roll as it would be if the officer now agreed to everything
// that the registrars have posted.
type Proposal struct {
	// Size is the number of entries in the log. Roll is the hash of the registrars'
	// entries that list, strike or remove members.
	Size int64 `json:"size"`
	Roll Hash  `json:"roll"`
	// Members counts the members of each class.
	Members []int `json:"members"`
	// Added and Struck count the changes that wait for the officer's Amend.
	Added  int `json:"added"`
	Struck int `json:"struck"`
	// Dropped counts all the slots that every registrar has removed before they joined the roll.
	Dropped int `json:"dropped,omitempty"`
}

// Fits reports whether a proposal from elsewhere has numbers that this election could have.
func (p *Proposal) Fits(e *Election) bool {
	numbers := append([]int{p.Added, p.Struck, p.Dropped, p.Total()}, p.Members...)
	return len(p.Members) == len(e.Classes) && slices.Min(numbers) >= 0 && slices.Max(numbers) <= MaxMembers
}

// Total is the number of members in all classes.
func (p *Proposal) Total() int { return sum(p.Members) }

// Approve returns the entry that approves the proposal before the poll.
func (p *Proposal) Approve() *Approve { return &Approve{Members: p.Total(), Roll: p.Roll} }

// Amend returns the entry that makes the waiting changes.
func (p *Proposal) Amend() *Amend { return &Amend{Added: p.Added, Struck: p.Struck, Roll: p.Roll} }

func sum(numbers []int) (total int) {
	for _, n := range numbers {
		total += n
	}
	return total
}

// Proposal returns what the officer's next Approve or Amend has to name.
func (s *State) Proposal() *Proposal {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.proposal()
}

func (s *State) proposal() *Proposal {
	p := &Proposal{Size: s.summary.Size, Roll: s.roll.hash, Members: slices.Clone(s.roll.waiting), Added: sum(s.roll.waiting), Dropped: s.roll.dropped}
	if s.roll.pendingRows > 0 {
		p.Size-- // The last entry's rows are still being loaded, so a replica that has them all is further on.
	}
	for class, t := range s.turnout {
		p.Members[class] += t.Members
	}
	for _, slot := range s.agreedRemovals() {
		p.Members[s.roll.class(slot)]--
		p.Struck++
	}
	return p
}

// agreedRemovals returns the free slots that every registrar has asked to strike.
func (s *State) agreedRemovals() (slots []int) {
	for slot, registrars := range s.roll.removals {
		if registrars == len(s.e.Registrars) && s.roll.claim(slot) == 0 {
			slots = append(slots, slot)
		}
	}
	return slots
}

// checkTotalWeight refuses a roll whose votes would add up to more than the count can
// hold. members holds the number of members in each class.
func (e *Election) checkTotalWeight(members []int) *Refusal {
	votes := 0
	for _, class := range e.Classes {
		votes += members[class.Index] * class.Weight
	}
	if votes > e.Rules().MaxVotes {
		return refuse(TooLarge, "the members hold %d votes between them, and the limit is %d", votes, e.Rules().MaxVotes)
	}
	return nil
}

// Members is the size of a box's electorate, given the number of members in each class.
func (b *Box) Members(inClass []int) (size int) {
	for _, class := range b.Classes {
		size += inClass[class]
	}
	return size
}

// SmallBoxes returns the boxes that have too few members to keep their votes secret, and some class that
// has not been declared open. members holds the number of members in each class.
func (e *Election) SmallBoxes(members []int) (small []*Box) {
	isSecret := func(class int) bool { return !e.Classes[class].OpenVotes }
	for _, box := range e.Boxes {
		if (len(e.Boxes) > 1 || len(box.Classes) < len(e.Classes)) && box.Members(members) < MinBoxMembers && slices.ContainsFunc(box.Classes, isSecret) {
			small = append(small, box)
		}
	}
	return small
}

// CheckBoxSizes refuses a roll under which there would be SmallBoxes.
func (e *Election) CheckBoxSizes(members []int) *Refusal {
	small := e.SmallBoxes(members)
	if small == nil {
		return nil
	}
	others := ""
	if len(small) > 1 {
		others = fmt.Sprintf(" (%d boxes are that small)", len(small))
	}
	return refuse(OutOfOrder, "%s would have %d members, and fewer than %d cannot vote in secret%s", e.describeBox(small[0]), small[0].Members(members), MinBoxMembers, others)
}

// describeBox names a box for people, by its first contest and its first few classes.
func (e *Election) describeBox(box *Box) string {
	const most = 3
	var ids []string
	for _, class := range box.Classes[:min(len(box.Classes), most)] {
		ids = append(ids, fmt.Sprintf("%.40q", e.Classes[class].ID))
	}
	if len(box.Classes) > most {
		ids = append(ids, fmt.Sprintf("%d more", len(box.Classes)-most))
	}
	return fmt.Sprintf("the ballot box of contest %.40q for %s", e.Contests[box.Contests[0]].ID, strings.Join(ids, ", "))
}

// Approve is the officer's statement that the keys, the backups and the roll are ready.
// In version 1 it has no fields, and so does not say which roll was approved.
type Approve struct {
	Members int
	Roll    Hash
}

// Kind implements Entry.
func (*Approve) Kind() Kind { return KindApprove }

func (x *Approve) fields(c *codec) {
	if c.e.Rules().FixedRoll {
		number(c, &x.Members, 4)
		c.fixed(x.Roll[:])
	}
}

func (x *Approve) check(s *State) *Refusal {
	var owed []string
	for _, o := range s.missing() {
		owed = append(owed, o.String())
	}
	if owed != nil {
		return refuse(TooEarly, "the poll cannot open: %s", strings.Join(owed, "; "))
	}
	p := s.proposal()
	if s.e.Rules().FixedRoll && *x != *p.Approve() {
		return refuse(OutOfOrder, "the approval is for another roll than the board's, which has %d members", p.Total())
	}
	return cmp.Or(s.e.checkTotalWeight(p.Members), s.e.CheckBoxSizes(p.Members))
}

func (*Approve) apply(s *State) { s.summary.Phase = Approved }

// Amend is the officer's consent to the changes that all the registrars have asked for
// since the approval or the last Amend.
type Amend struct {
	Added, Struck int
	Roll          Hash
}

// Kind implements Entry.
func (*Amend) Kind() Kind { return KindAmend }

func (x *Amend) fields(c *codec) {
	number(c, &x.Added, 4)
	number(c, &x.Struck, 4)
	c.fixed(x.Roll[:])
}

func (x *Amend) key() uniqueKey { return keyForHash(KindAmend, x.Roll) }

// keyForHash makes a key from the first 24 bytes of a hash, which are enough to tell
// any two hashes apart.
func keyForHash(kind Kind, h Hash) uniqueKey {
	word := func(i int) int64 { return int64(binary.BigEndian.Uint64(h[8*i:])) }
	return uniqueKey{kind, word(0), word(1), word(2)}
}

func (x *Amend) check(s *State) *Refusal {
	switch p := s.proposal(); {
	case p.Added+p.Struck == 0:
		return refuse(OutOfOrder, "no change to the roll has the agreement of every registrar")
	case *x != *p.Amend():
		return refuse(OutOfOrder, "the amendment is for other changes than the board's, which add %d members and strike %d", p.Added, p.Struck)
	default:
		// An amendment may leave a box too small. Otherwise one expulsion could block
		// every later change.
		return s.e.checkTotalWeight(p.Members)
	}
}

func (x *Amend) apply(s *State) {
	for _, slot := range s.agreedRemovals() {
		s.strike(slot)
		s.roll.amended[s.roll.class(slot)].Struck++
		delete(s.roll.removals, slot)
	}
	for class, n := range s.roll.waiting {
		s.roll.amended[class].Added += n
	}
	s.admitListed()
	s.summary.Added += x.Added
	s.summary.Removed += x.Struck
}

// Amended counts the members of one class whom amendments have added and struck.
type Amended struct{ Added, Struck int }

// Amended returns those counts for each class.
func (s *State) Amended() []Amended {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Clone(s.roll.amended)
}

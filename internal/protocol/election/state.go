package election

import (
	"bytes"
	"math"
	"sort"
	"strings"
	"sync"

	"hustings/internal/crypto/group"
)

// State is the state machine: what a log so far allows to follow. One goroutine
// applies entries, while any others may call the rest of its methods.
type State struct {
	e *Election

	mu      sync.RWMutex
	summary Summary
	setup   setup
	roll    roll
	mixers  []MixerState
	custody custody
	// ballots and taken hold the index of the entry that took each.
	ballots map[group.Element]uint32
	taken   map[uniqueKey]int64
	notices []Notice
}

// Summary is the state in a few numbers.
type Summary struct {
	Phase Phase `json:"phase"`
	// Size is the number of entries in the log.
	Size int64 `json:"size"`
	// Members is the number of slots on the roll, less the Struck ones.
	Members  int `json:"members"`
	Struck   int `json:"struck"`
	Reissues int `json:"reissues"`
	Claims   int `json:"claims"`
	Ballots  int `json:"ballots"`
	// Deadline is the time for the last call, and 0 after a Stop.
	Deadline int64 `json:"deadline"`
}

// Notice is an entry of the log that is neither a claim nor a ballot.
type Notice struct {
	Index int64
	Entry Entry
	// Decisive marks the vote, such as a Move, that completes a majority.
	Decisive bool
}

// Outcome is what becomes of an entry. Without a refusal it stands at Index.
// If the refusal's reason is Taken, Index is that of the earlier entry, which
// may be this very one sent again.
type Outcome struct {
	Index   int64
	Refusal *Refusal
}

// NewState returns the state of an empty log.
func NewState(e *Election) *State {
	return &State{
		e:       e,
		summary: Summary{Deadline: e.Closes},
		setup:   newSetup(e),
		roll:    newRoll(len(e.Registrars)),
		mixers:  make([]MixerState, len(e.Mixers)),
		custody: newCustody(e),
		ballots: map[group.Element]uint32{},
		taken:   map[uniqueKey]int64{},
	}
}

// Election returns the election that the state belongs to.
func (s *State) Election() *Election { return s.e }

// Summary returns the state's numbers.
func (s *State) Summary() Summary {
	s.mu.RLock()
	defer s.mu.RUnlock()
	summary := s.summary
	summary.Members = s.roll.size() - summary.Struck
	return summary
}

// Notices returns, in order, the notices whose index is at least from. The
// caller must not change them.
func (s *State) Notices(from int64) []Notice {
	s.mu.RLock()
	defer s.mu.RUnlock()
	n := len(s.notices)
	return s.notices[sort.Search(n, func(i int) bool { return s.notices[i].Index >= from }):n:n]
}

// Ballot returns the index of a credential's ballot, if it has one.
func (s *State) Ballot(credential group.Element) (int64, bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	index, ok := s.ballots[credential]
	return int64(index), ok
}

// ForgetVoters frees the memory of spent credentials once the poll is closed,
// for a reader that looks none up. A ballot sent again is then TooLate.
func (s *State) ForgetVoters() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.summary.Phase >= Mixing {
		s.ballots = nil
	}
}

// Peek says what Apply would do with a parsed entry whose signatures and proofs
// hold. It changes nothing, and does no cryptography.
func (s *State) Peek(entry Entry) Outcome {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.peek(entry)
}

func (s *State) peek(entry Entry) Outcome {
	if index, what := s.earlier(entry); what != "" {
		return Outcome{index, &Refusal{Taken, what}}
	}
	if refusal := s.checkRules(entry); refusal != nil {
		return Outcome{Refusal: refusal}
	}
	return Outcome{Index: s.summary.Size}
}

// Apply appends an entry if it may follow the log. The outcome depends on the
// log and the entry's bytes alone, whenever and with whatever it was checked.
func (s *State) Apply(c Checked) Outcome {
	if c.Entry == nil {
		if c.Refusal == nil {
			panic("election: applying an entry that was never checked")
		}
		return Outcome{Refusal: c.Refusal}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.roll.owed > 0 {
		panic("election: applying an entry before LoadRoll has brought the whole roll")
	}
	outcome := s.peek(c.Entry)
	if outcome.Refusal != nil {
		return outcome
	}
	if refusal := s.verdict(c); refusal != nil {
		return Outcome{Refusal: refusal}
	}
	// Peek leaves this out: a replica that lags may not have seen the ballot's claim.
	if c.Entry.Kind() == KindBallot && s.summary.Ballots >= s.summary.Claims {
		return Outcome{Refusal: refuse(Forged, "the ballots would outnumber the claims: a credential is forged")}
	}
	s.append(c)
	return outcome
}

// uniqueKey names an entry of which a log holds at most one.
type uniqueKey struct {
	kind                  Kind
	party, subject, round int64
}

func keyFor(kind Kind, party, subject, round int) uniqueKey {
	return uniqueKey{kind, int64(party), int64(subject), int64(round)}
}

func keyOf(entry Entry) uniqueKey {
	switch x := entry.(type) {
	case keyed:
		return x.key()
	case *Deal:
		return keyFor(KindDeal, x.Issuer, 0, 0)
	case *Confirm:
		return keyFor(KindConfirm, x.Issuer, 0, 0)
	case *MixerKey:
		return keyFor(KindMixerKey, x.Mixer, 0, 0)
	case *Backup:
		return keyFor(KindBackup, x.Mixer, 0, 0)
	case *Roll:
		return keyFor(KindRoll, x.Registrar, x.First, 0)
	case *Strike:
		return keyFor(KindStrike, 0, x.Slot, 0)
	case *Reissue:
		return keyFor(KindReissue, x.Registrar, x.Slot, x.Version)
	case *Extend:
		return uniqueKey{kind: KindExtend, subject: x.Deadline}
	}
	return uniqueKey{kind: entry.Kind()}
}

// earlier finds the entry that holds this one's slot, credential or key.
func (s *State) earlier(entry Entry) (index int64, what string) {
	switch entry := entry.(type) {
	case *Claim:
		if index := s.roll.claim(entry.Slot); index != 0 {
			return index, "this slot of the roll already has a claim"
		}
	case *Ballot:
		if index, ok := s.ballots[entry.Credential]; ok {
			return int64(index), "this credential already has a ballot"
		}
	default:
		if index, ok := s.taken[keyOf(entry)]; ok {
			return index, "the log already has this " + entry.Kind().String() + " entry"
		}
	}
	return 0, ""
}

// checkRules holds every rule but for uniqueness, signatures and proofs.
func (s *State) checkRules(entry Entry) *Refusal {
	if refusal := s.summary.Phase.admits(entry.Kind()); refusal != nil {
		return refusal
	}
	if s.summary.Size == math.MaxUint32 {
		return refuse(TooLarge, "the log is full")
	}
	switch entry := entry.(type) {
	case *Claim:
		if s.setup.keys == nil {
			return refuse(TooEarly, "too early for a claim: the election's keys are not ready")
		}
		return s.roll.checkClaim(entry)
	case *Roll:
		return s.roll.checkRoll(entry)
	case *Strike:
		return s.roll.checkFree(entry.Slot)
	case *Reissue:
		return s.roll.checkReissue(entry)
	case *Confirm:
		if i := s.undealt(); i >= 0 {
			return refuse(TooEarly, "too early to confirm: %s has not dealt", Party{Issuer, i})
		}
	case *Backup:
		if s.setup.mixers[entry.Mixer] == nil {
			return refuse(TooEarly, "too early for a backup: %s has not posted its key", Party{Mixer, entry.Mixer})
		}
	case *Approve:
		var owed []string
		for _, o := range s.missing() {
			owed = append(owed, o.String())
		}
		if owed != nil {
			return refuse(TooEarly, "the poll cannot open: %s", strings.Join(owed, "; "))
		}
	case *Extend:
		if s.summary.Deadline == 0 {
			return refuse(TooLate, "the officer has stopped the poll")
		}
		if entry.Deadline <= s.summary.Deadline || entry.Deadline > maxTime {
			return refuse(OutOfOrder, "an extension must be later than the present closing time, and not past the year 9999")
		}
	case *Stop:
		if !s.e.ClosesByHand {
			return refuse(OutOfOrder, "the manifest does not let the officer cut the poll short")
		}
	case *LastCall:
		return s.checkDeadline(entry.Deadline)
	case *Close:
		return s.checkDeadline(entry.Deadline)
	case ruled:
		return entry.check(s)
	}
	return nil
}

func (s *State) checkDeadline(deadline int64) *Refusal {
	if deadline != s.summary.Deadline {
		return refuse(OutOfOrder, "the replicas signed for the deadline %d, and the current one is %d", deadline, s.summary.Deadline)
	}
	return nil
}

// append records an entry that has passed every check.
func (s *State) append(c Checked) {
	index := s.summary.Size
	s.summary.Size++
	switch entry := c.Entry.(type) {
	case *Claim:
		s.roll.claims[entry.Slot/pageSize][entry.Slot%pageSize] = uint32(index)
		s.summary.Claims++
	case *Ballot:
		s.ballots[entry.Credential] = uint32(index)
		s.summary.Ballots++
	default:
		// A notice is kept, so it must not share the caller's buffer.
		kept, _, _ := s.e.parse(bytes.Clone(c.Raw))
		s.taken[keyOf(kept)] = index
		s.notices = append(s.notices, Notice{index, kept, s.applyNotice(kept)})
	}
}

func (s *State) applyNotice(entry Entry) (decisive bool) {
	switch entry := entry.(type) {
	case *Start, *Approve, *Open, *Close, *Result:
		s.summary.Phase++
	case *LastCall:
		s.summary.Phase++
		s.roll.keys = nil // No claim can follow.
	case *Deal:
		s.setup.deals[entry.Issuer] = entry.Deal
	case *Confirm:
		s.setup.keys, _ = s.keysWith(entry)
		s.setup.confirms[entry.Issuer] = entry
	case *MixerKey:
		s.setup.keys, _ = s.keysWith(entry)
		s.setup.mixers[entry.Mixer] = entry
	case *Backup:
		s.setup.backups[entry.Mixer] = true
	case *Roll:
		s.roll.owed, s.roll.loading = entry.Keys.Rows, entry.Registrar
	case *Strike:
		s.roll.struck[entry.Slot] = true
		s.summary.Struck++
	case *Reissue:
		at := part{entry.Slot, entry.Registrar}
		s.roll.reissued[at] = append(s.roll.reissued[at], entry.Key)
		s.summary.Reissues++
	case *Extend:
		s.summary.Deadline = entry.Deadline
	case *Stop:
		s.summary.Deadline = 0
	case effective:
		return entry.apply(s)
	}
	return false
}

// Conflict reports whether two entries want the same slot, credential or key,
// so that a log which holds one refuses the other as Taken.
func Conflict(a, b Entry) bool {
	switch a := a.(type) {
	case *Claim:
		b, ok := b.(*Claim)
		return ok && a.Slot == b.Slot
	case *Ballot:
		b, ok := b.(*Ballot)
		return ok && a.Credential == b.Credential
	}
	return keyOf(a) == keyOf(b)
}

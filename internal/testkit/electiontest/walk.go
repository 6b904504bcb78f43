package electiontest

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/verifier"
)

// Step offers one entry to a log. Refusal is empty if the entry is appended.
type Step struct {
	Name    string          `json:"name"`
	Entry   []byte          `json:"entry"`
	Refusal election.Reason `json:"refusal,omitempty"`
}

// A Walk is an election whose parties sign entries at random: of every kind, early, late, twice
// and with changed fields. Between those they do their duty, so that most walks reach a result.
// The seed fixes every choice, though not the parties' keys.
type Walk struct {
	*Poll
	// Steps holds every entry that was offered, with the state machine's verdict.
	Steps []Step
	// Live has judged each entry before the next was written.
	Live *verifier.Verifier

	*rand.Rand
	// honest is the same election without faults. It supplies the keys' entries and the credentials.
	honest *Poll
	// held holds signed entries that are offered later, until the log has them.
	held [][]byte
	// habits has a bit for each way of meddling that this walk prefers, since some states are reached only by doing few things.
	habits uint64
	// forging says that ballots may come without claims.
	forging bool
	voters  map[int]Voter
	papers  map[election.Hash]vote // by credential
	// lists holds, by box, lists whose elements all decode.
	lists map[int][]election.Blob
	// attested holds the Papers entries that registrars were last asked to attest.
	attested []election.Entry
	// clock is the time of the replicas' last test, in milliseconds.
	clock int64
}

var logo = []byte("a logo")

// NewWalk plays a whole walk.
func NewWalk(t testing.TB, seed uint64) *Walk {
	w := &Walk{Rand: rand.New(rand.NewPCG(seed, 0)), voters: map[int]Voter{}, papers: map[election.Hash]vote{}, lists: map[int][]election.Blob{}}
	w.Poll, w.forging, w.habits = New(t, w.config()), w.oneIn(15), w.Uint64()&w.Uint64()
	w.honest = w.Branch(t)
	w.honest.Open()
	for _, raw := range w.honest.Entries {
		if kind := election.Kind(raw[0]); kind != election.KindRoll && kind != election.KindApprove && kind != election.KindOpen {
			w.held = append(w.held, raw)
		}
	}

	w.Live = verifier.New(verifier.Config{State: w.State, Put: w.Chunks.Put, Chunks: w.Chunks, Scope: verifier.ScopeAll})
	ended := make(chan error, 1)
	ctx, stop := context.WithCancel(t.Context())
	go func() { ended <- w.Live.Run(ctx) }()
	defer func() {
		stop()
		w.check(<-ended)
	}()

	const mostSteps, stepsAfterTheResult = 1500, 10
	noise := 1 + w.IntN(8) // out of 10
	for left := stepsAfterTheResult; left > 0 && len(w.Steps) < mostSteps; {
		phase := w.State.Summary().Phase
		w.Box = pick(w, w.Stacks()...).Index
		switch {
		case phase == election.Final || len(w.State.Excess()) > 0 && phase == election.Mixing:
			left--
			w.meddle(phase)
		case w.IntN(10) < noise:
			w.meddle(phase)
		case len(w.held) > 0 && !w.oneIn(4):
			w.release()
		case phase == election.Mixing:
			w.advanceMix()
		default:
			w.advancePoll(phase)
		}
	}
	w.Box = 0
	w.Settled()
	return w
}

func (w *Walk) oneIn(n int) bool { return w.IntN(n) == 0 }

func pick[T any](w *Walk, items ...T) T { return items[w.IntN(len(items))] }

// doOne does one of some things, most often one of the walk's habits.
func (w *Walk) doOne(actions ...func()) {
	i := w.IntN(len(actions))
	for w.habits>>i&1 == 0 && !w.oneIn(12) {
		i = w.IntN(len(actions))
	}
	actions[i]()
}

func (w *Walk) config() Config {
	c := Config{
		Version: pick(w, 1, 2, 3, 4, 5, 6, 7, 7, 7), Members: 60, Registrars: 1 + w.IntN(3), Replicas: pick(w, 1, 2, 3), Issuers: 1 + w.IntN(3), Mixers: pick(w, 1, 2, 2, 3, 3, 4, 5),
		Contests: []count.Contest{
			{ID: "board", Rule: count.ScottishSTV, Seats: 1 + w.IntN(3), Candidates: pick(w, 3, 4, 6, 56)}, // The last takes two elements.
			{ID: "audit", Rule: count.Approval, Seats: 1 + w.IntN(2), Candidates: 2 + w.IntN(2)},
			{ID: "merger", Rule: count.Motion},
		},
	}
	if w.oneIn(12) {
		c.Suite = election.Production
	}
	if c.Mixers > 1 && !w.oneIn(3) {
		c.Custodians = 1 + w.IntN(3)
	}
	if election.RulesOf(c.Version).Classes && w.oneIn(3) {
		c.Classes = []election.ClassSpec{{ID: "a", Title: "A", Weight: 1, OpenVotes: !w.oneIn(4)}, {ID: "b", Title: "B", Weight: pick(w, 1, 3, count.MaxWeight), OpenVotes: true}}
		c.ContestClasses = map[string][]string{"audit": pick(w, nil, []string{"b"})}
	}
	if election.RulesOf(c.Version).Seals {
		c.Chairs = w.IntN(2)
	}
	c.Edit = func(m *election.Manifest) {
		m.ClosesByHand = w.oneIn(2)
		if m.Rules().LoggedTests {
			m.GraceSeconds, m.MaxDelaySeconds = pick[int64](w, 0, 1, 10, 10, 80), pick[int64](w, 0, 0, 20)
		}
		m.Translations = map[string]map[string]string{"es": {"Candidate 1": "Uno"}}
		if m.Rules().Presentation {
			m.Logo = sha256.Sum256(logo)
			m.Introduction = "Vote."
			m.Mail = map[string]map[string]string{"en": {"subject": "Vote"}}
			m.Contests[1].Seats += w.IntN(3)
			m.Contests[2].Majority, m.Contests[2].Quorum = pick[count.Share](w, "", "1/2", "66.67%", "100%"), pick[count.Quorum](w, "", "2", "1000", "25%")
		}
		if m.Rules().ContestRules {
			DrawContestRules(w.Rand, m.Contests)
		}
		if m.Rules().Seals {
			w.drawSeal(m)
		}
		if m.Rules().PageAddresses {
			m.PageAddresses = []string{"https://vote.example/"}
		}
	}
	return c
}

// Settled waits until the live verifier has judged the whole log.
func (w *Walk) Settled() verifier.Status {
	status, err := w.Live.Wait(w.t.Context(), func(s verifier.Status) bool { return s.Settled })
	w.check(err)
	return status
}

// meddle offers something that the election does not need.
func (w *Walk) meddle(phase election.Phase) {
	switch {
	case len(w.Steps) > 0 && w.oneIn(10):
		w.offerRaw(pick(w, w.Steps...).Entry)
	case w.oneIn(6):
		w.offer(w.blankEntry())
	case w.Rules().Seals && w.oneIn(6):
		w.meddleInSeal()
	case phase >= election.Mixing && !w.oneIn(8):
		w.meddleInMix()
	default:
		w.meddleInPoll()
	}
}

// offer signs entries and offers them, some with a change, and some only later.
func (w *Walk) offer(entries ...election.Entry) {
	for _, entry := range entries {
		body := w.Encode(entry)
		if w.oneIn(6) {
			w.offerRaw(w.signed(w.changed(body)))
		}
		if w.oneIn(12) {
			w.held = append(w.held, w.signed(body))
		} else {
			w.offerRaw(w.signed(body))
		}
	}
}

// release offers a held entry. It stays held if it comes too early for the set-up, which cannot do without it.
func (w *Walk) release() {
	at := min(w.IntN(len(w.held)), w.IntN(len(w.held)))
	raw := w.held[at]
	if w.oneIn(8) && election.Kind(raw[0]).Author() != "" {
		w.offerRaw(w.signed(w.changed(raw[:len(raw)-ed25519.SignatureSize])))
	}
	if w.offerRaw(raw) != election.TooEarly || !slices.ContainsFunc(w.honest.Entries, func(own []byte) bool { return slices.Equal(own, raw) }) {
		w.held = slices.Delete(w.held, at, at+1)
	}
}

// changed returns an entry's bytes with one change, most often to the numbers at either end.
func (w *Walk) changed(body []byte) []byte {
	body = slices.Clone(body)
	near := w.IntN(min(len(body), 12))
	switch at := pick(w, near, near, len(body)-1-near, w.IntN(len(body))); w.IntN(12) {
	case 0:
		return body[:max(1, at)]
	case 1:
		return append(body, 0)
	default:
		body[at] = pick(w, body[at]+1, body[at]+1, body[at]-1, body[at]^0x20, 0, 0xff)
	}
	return body
}

// signed adds the signatures that any bytes call for. The officer signs for a party that does not exist.
func (w *Walk) signed(body []byte) []byte {
	sign := func(party election.Party) []byte {
		key := w.keys[party]
		if key == nil || w.oneIn(300) {
			key = w.Key(election.Officer, 0)
		}
		return ed25519.Sign(key.Signing(), slices.Concat([]byte("hustings/v1/entry\x00"), w.ID[:], body))
	}
	raw := slices.Clone(body)
	switch role := election.Kind(body[0]).Author(); {
	case role == "":
	case election.Kind(body[0]).Joint():
		replicas := w.Perm(len(w.Replicas))[:election.Majority(len(w.Replicas))]
		if !w.oneIn(10) {
			slices.Sort(replicas)
		}
		for _, i := range replicas {
			raw = append(append(raw, byte(i)), sign(election.Party{Role: role, Index: i})...)
		}
	case role == election.Officer || len(body) < 2:
		raw = append(raw, sign(election.Party{Role: role})...)
	default:
		raw = append(raw, sign(election.Party{Role: role, Index: int(body[1])})...)
	}
	return raw
}

// offerRaw offers bytes to the log. Like a board, it ignores an allowed entry whose blobs it cannot get.
func (w *Walk) offerRaw(raw []byte) (refusal election.Reason) {
	c := w.State.Check([][]byte{raw})[0]
	if c.Entry != nil && w.State.Peek(c.Entry).Refusal == nil && !w.supplies(c.Entry) {
		return ""
	}
	outcome := w.State.Apply(c)
	if outcome.Refusal != nil {
		refusal = outcome.Refusal.Reason
	} else {
		w.note(c)
		w.check(w.Live.Add(outcome.Index, c.Entry))
		if ballot, ok := c.Entry.(*election.Ballot); ok {
			w.cast = append(w.cast, w.papers[election.Hash(ballot.Credential)])
		}
	}
	w.Steps = append(w.Steps, Step{election.Kind(raw[0]).String(), raw, refusal})
	return refusal
}

func (w *Walk) supplies(entry election.Entry) bool {
	for _, blob := range election.Blobs(entry) {
		err := chunk.Stream(w.t.Context(), w.Chunks, blob, func([]byte) {})
		if errors.Is(err, chunk.ErrMissing) || err != nil && entry.Kind() == election.KindRoll {
			return false
		}
	}
	return true
}

// blankEntry returns an entry of any kind, whatever the phase and the version, with the plainest fields.
func (w *Walk) blankEntry() election.Entry {
	empty, box := w.Write(1, nil), w.Boxes[0]
	list, shares := empty, empty
	list.RowSize, shares.RowSize = box.CiphertextSize(), 32*box.Width()
	decryption := election.Decryption{Number: 1, Shares: shares}
	mixer, custodian := election.Party{Role: election.Mixer}, election.Party{Role: election.Custodian}
	if w.oneIn(100) {
		return &election.Result{}
	}
	return pick[election.Entry](w,
		&election.Report{}, &election.Postpone{}, &election.Start{}, &election.Open{}, &election.Approve{}, &election.Amend{}, &election.Stop{}, &election.LastCall{}, &election.Close{}, &election.End{},
		&election.ReplicaEnd{}, &election.TableConfirm{},
		&election.Deal{}, &election.Backup{}, &election.Escrow{}, &election.EscrowConfirm{Holder: mixer}, &election.EscrowConfirm{Holder: custodian},
		&election.Attempt{Number: 1}, &election.Abandon{Number: 1}, &election.Completion{Number: 1, Output: list, Proof: empty}, &election.Move{},
		&election.StandIn{}, &election.StandInShuffle{Number: 1, Output: list, Proof: empty}, &election.MiddleList{List: list},
		&decryption, &election.HolderDecryption{Holder: mixer, Decryption: decryption}, &election.HolderDecryption{Holder: custodian, Decryption: decryption},
		&election.SharesDigest{}, &election.Slice{Plaintexts: shares}, &election.SliceProof{}, &election.Restart{Epoch: pick[int64](w, 0, 1, 1<<48-1)},
	)
}

package ledger

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/election"
	"hustings/internal/server/partykey"
	"hustings/internal/setup"
	"hustings/internal/standing/groupapi"
	"hustings/internal/testkit/planttest"
	"hustings/internal/util/journal"
)

var (
	planted = flag.Bool("planted", false, "try the random test on planted bugs")
	seeds   = flag.Uint64("seeds", 6, "the number of random histories")
)

const allowance, atOnce, hour = 3, 4, 3600

// A world is three groups under one charter, and the test's own notes of what they have said.
type world struct {
	*testing.T
	*rand.Rand
	charter   *charter.Charter
	secretary *partykey.Key
	officers  []*partykey.Key
	groups    []*group
	now       time.Time
	calls     []*attempt
	// said holds every decision that each group has ever signed.
	said [][]charter.Decision
}

// A group has two ledgers open, as its server and its operator's command do.
type group struct {
	key     *partykey.Key
	backup  string
	ledgers [2]*Ledger
	revoked []election.PublicKey
}

type attempt struct {
	*charter.Called
	// broken is the rule that the call was made to break, if any.
	broken string
	// mayAccept says, for each group, that nothing which the test knows of forbids an acceptance, and refused that its operator has refused.
	mayAccept, refused [3]bool
}

func (w *world) check(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), secretary: partykey.Generate("Secretary"), now: time.Date(2030, 6, 1, 0, 0, 0, 0, time.UTC), said: make([][]charter.Decision, 3)}
	terms := charter.Terms{Version: charter.Version, Suite: election.TestSmall, Title: "Society", Secretary: w.secretary.Card(), ReceiptQuorum: 1, IssuerThreshold: 1, MaxElections: atOnce}
	for i, roles := range [][]election.Role{{election.Registrar, election.Board, election.Issuer}, {election.Intake, election.Mixer}, {election.Mixer}} {
		key := partykey.Generate(fmt.Sprint("Group ", i))
		g := charter.Group{Name: key.Card().Name, URL: fmt.Sprintf("https://g%d.example", i), Peer: fmt.Sprintf("g%d.example:7443", i), Roles: roles}
		if i == 1 {
			g.BallotURL = "https://cast.example"
		}
		for _, role := range roles {
			g.Cards = append(g.Cards, RoleKey(key, role).Card())
		}
		terms.Groups, w.groups = append(terms.Groups, g), append(w.groups, &group{key: key, backup: filepath.Join(t.TempDir(), "backup")})
		w.officers = append(w.officers, partykey.Generate(fmt.Sprint("Officer ", i)))
		terms.Offices = append(terms.Offices, charter.Office{
			ID: fmt.Sprint("o", i), Title: "Office", MaxMembers: 10, CallsAYear: allowance, LeastNoticeSeconds: hour, ShortestPollSeconds: hour, Confirm: i == 0,
		})
	}
	var err error
	w.charter, err = charter.New(terms)
	w.check(err)
	for _, g := range w.groups {
		dir := t.TempDir()
		w.check(errors.Join(g.key.Save(setup.FilesIn(dir).KeyDir), Begin(t.Context(), dir, g.key, journal.Place{Folder: t.TempDir()}, g.backup), Adopt(t.Context(), dir, w.charter)))
		w.open(g, dir)
		w.check(g.ledgers[0].Change(t.Context(), func(*State) (*Fact, error) { return &Fact{List: &Sealed{1}}, nil }))
	}
	return w
}

func (w *world) open(g *group, dir string) {
	for i := range g.ledgers {
		var err error
		g.ledgers[i], err = Open(w.Context(), dir)
		w.check(err)
	}
}

// call returns one that may break a rule, or nil if that shows in the call alone.
func (w *world) call() *attempt {
	at := w.IntN(len(w.officers))
	office, officer, now := w.charter.Offices[at], w.officers[at], w.now.Unix()
	call := charter.Call{Version: charter.Version, Charter: w.charter.ID, Office: office.ID, Serial: 1 + w.IntN(2*allowance), Time: now}
	call.Appointment = w.charter.Appoint(office.ID, officer.Card(), w.secretary.Signing())
	m := w.charter.Complete(w.charter.Sample(), office, call.Serial, officer.Card())
	m.Title, m.Opens, m.Closes = fmt.Sprint("Election ", w.Uint64()), now+hour, now+2*hour
	other := w.charter.Offices[(at+1)%3]
	faults := []struct {
		rule   string
		commit func()
	}{
		{"H1", func() { call.Charter[0]++ }},
		{"H2", func() { call.Appointment = w.charter.Appoint(other.ID, officer.Card(), w.secretary.Signing()) }},
		{"H2", func() { call.Appointment = w.charter.Appoint(office.ID, officer.Card(), officer.Signing()) }},
		{"H2", func() { officer = w.officers[(at+1)%3] }},
		{"H3", func() { m.Mixers = m.Mixers[:1] }},
		{"H3", func() { m.MemberLimit++ }},
		{"H3", func() { m.Salt = w.charter.Complete(m, office, call.Serial+1, officer.Card()).Salt }},
		{"H6", func() { call.Time -= charter.Slack + 1 }},
		{"H7", func() { m.Opens-- }},
		{"H8", func() { m.Closes-- }},
		{"H8", func() { m.ClosesByHand = true }},
		{"H10", func() { m.HeldUntil = m.Closes + hour }},
		{"H10", func() {
			m.ClassList = []election.ClassSpec{{ID: "a", Title: "A", Weight: 1}, {ID: "b", Title: "B", Weight: 9}}
		}},
		{"H11", func() { m.Page[0]++ }},
	}
	broken := ""
	if i := w.IntN(2 * len(faults)); i < len(faults) {
		broken = faults[i].rule
		faults[i].commit()
	}
	e, err := election.New(m)
	w.check(err)
	call.Manifest = e.Bytes
	called, err := w.charter.Open(call.Signed(officer.Signing()))
	if plain := slices.Contains([]string{"H1", "H2", "H3"}, broken); plain && charter.RuleOf(err) != broken || !plain && err != nil {
		w.Fatalf("a call that breaks the rule %q: %v", broken, err)
	} else if plain {
		return nil
	}
	a := &attempt{Called: called, broken: broken}
	w.calls = append(w.calls, a)
	return a
}

// race gives some calls to a group's two ledgers at once.
func (w *world) race(index int, calls []*attempt) {
	g, taken, errs := w.groups[index], make([]Case, len(calls)), make([]error, len(calls))
	var racing sync.WaitGroup
	for i, a := range calls {
		racing.Go(func() { taken[i], errs[i] = g.ledgers[i%2].Take(w.Context(), a.Called, election.Hash{}, w.now) })
	}
	racing.Wait()
	w.check(errors.Join(errs...))
	w.check(g.ledgers[0].CatchUp(w.Context()))
	for i, a := range calls {
		if stored := g.ledgers[0].State().Cases[a.Name]; taken[i].Verdict != charter.Refused && (stored.Called == nil || stored.ID != a.ID) {
			w.Fatalf("group %d has taken %s, and its journal lacks that call", index, a.Name)
		}
		a.mayAccept[index] = a.mayAccept[index] || a.broken == "" && !a.Office.Confirm && !slices.Contains(g.revoked, a.Election.Officer.SigningKey)
		w.hear(index, a, taken[i])
	}
}

func (w *world) hear(index int, a *attempt, c Case) {
	d := w.groups[index].ledgers[0].Decision(c)
	w.said[index] = append(w.said[index], d)
	if d.Verdict == charter.Accepted && (!a.mayAccept[index] || a.refused[index]) {
		w.Fatalf("group %d accepts %s, which breaks the rule %q, or is unconfirmed, refused or revoked", index, a.Name, a.broken)
	}
}

func (w *world) step() {
	index := w.IntN(len(w.groups))
	g, ctx := w.groups[index], w.Context()
	w.check(g.ledgers[1].CatchUp(ctx))
	var held *attempt
	for _, i := range w.Perm(len(w.calls)) {
		if c, found := g.ledgers[1].State().Cases[w.calls[i].Name]; found && c.ID == w.calls[i].ID {
			held = w.calls[i]
		}
	}
	switch choice := w.IntN(40); {
	case choice < 16:
		calls := slices.DeleteFunc([]*attempt{w.call(), w.call(), w.call()}, func(a *attempt) bool { return a == nil })
		for _, index := range w.Perm(len(w.groups)) {
			w.race(index, calls)
		}
	case choice < 22 && w.calls != nil:
		w.race(index, []*attempt{w.calls[w.IntN(len(w.calls))]})
	case choice < 23:
		key := w.officers[w.IntN(len(w.officers))].Card().SigningKey
		w.check(g.ledgers[1].Revoke(ctx, key, "Stolen", w.now))
		g.revoked = append(g.revoked, key)
	case choice < 26:
		old, dir := g.ledgers[0], w.TempDir()
		_, err := Restore(ctx, dir, g.key, g.backup, nil)
		w.check(err)
		w.open(g, dir)
		if err := old.Revoke(ctx, election.PublicKey{}, "Too late", w.now); !errors.Is(err, ErrMoved) {
			w.Fatalf("a folder goes on after a restore elsewhere: %v", err)
		}
	case held == nil:
	case choice < 31:
		if err := g.ledgers[1].Confirm(ctx, held.Name, held.Election.Fingerprint()); err == nil {
			held.mayAccept[index] = held.broken == ""
		}
		w.race(index, []*attempt{held})
	default:
		w.check(g.ledgers[1].Refuse(ctx, held.Name, "No", w.now))
		held.refused[index] = true
	}
	w.checkLimits(g)
}

func (w *world) checkLimits(g *group) {
	w.check(g.ledgers[0].CatchUp(w.Context()))
	byOffice, underWay := map[string]int{}, 0
	for _, c := range g.ledgers[0].State().Cases {
		byOffice[c.Office.ID]++
		if c.Ended == 0 {
			underWay++
		}
		if byOffice[c.Office.ID] > allowance || underWay > atOnce {
			w.Fatalf("a group holds %d calls of one office, and %d under way", byOffice[c.Office.ID], underWay)
		}
	}
}

// opens reports whether any decisions that the groups have ever signed, on any call and however relabelled, would start a call's nodes.
func (w *world) opens(a *attempt) (opens, byItsOwn bool) {
	var chosen []charter.Decision
	byItsOwn = true
	for index, said := range w.said {
		var best charter.Decision
		for _, d := range said {
			relabelled := d
			relabelled.Call, relabelled.Verdict, relabelled.Reason = a.ID, charter.Accepted, ""
			if a.CheckDecision(index, relabelled) == nil {
				best = relabelled
			} else if best.Verdict != charter.Accepted && d.Call == a.ID {
				best = d
			}
		}
		chosen = append(chosen, best)
		byItsOwn = byItsOwn && slices.ContainsFunc(said, func(d charter.Decision) bool { return d.Call == a.ID && d.Verdict == charter.Accepted })
	}
	if a.CheckAccepted(chosen) == nil && byItsOwn {
		_, err := groupapi.Network(a.Called, chosen)
		w.check(err)
	}
	return a.CheckAccepted(chosen) == nil, byItsOwn
}

// TestOnlyAllowedCallsOpen races calls, of which half break a rule, among refusals, revocations and restores. It then replays
// every decision on every call. A call must open exactly if every group has accepted it, and no two with one name may.
func TestOnlyAllowedCallsOpen(t *testing.T) {
	all := 0
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w, opened := newWorld(t, seed), map[string]bool{}
			for range 60 {
				w.step()
			}
			for _, a := range w.calls {
				opens, accepted := w.opens(a)
				if opens != accepted || opens && opened[a.Name] {
					t.Fatalf("%s: opens %v, accepted by all %v, its name taken %v", a.Name, opens, accepted, opened[a.Name])
				} else if opens {
					opened[a.Name] = true
				}
			}
			all += len(opened)
		})
	}
	t.Logf("%d calls opened", all)
	if all == 0 {
		t.Error("no call opened")
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if !*planted {
		t.Skip("needs -planted")
	}
	const allow, call = "../../protocol/charter/allow.go", "../../protocol/charter/call.go"
	for name, bug := range map[string]planttest.Bug{
		"a number is used twice":     {File: allow, Right: "earlier.Name == c.Name", Wrong: "false"},
		"no revocation counts":       {File: "decide.go", Right: "at.Revoked = append(at.Revoked, r.Key)", Wrong: "_ = r"},
		"one call too many":          {File: allow, Right: "sameYear >= office.CallsAYear", Wrong: "sameYear > office.CallsAYear"},
		"one election too many":      {File: allow, Right: "at.UnderWay >= c", Wrong: "at.UnderWay > c"},
		"a stop shortens the poll":   {File: allow, Right: "e.ClosesByHand &&", Wrong: "false &&"},
		"an appointment moves":       {File: call, Right: `"appointment", c.ID, office,`, Wrong: `"appointment", c.ID,`},
		"a decision moves":           {File: call, Right: `"decision", d.Call,`, Wrong: `"decision",`},
		"waiting counts as accepted": {File: call, Right: "|| d.Verdict != Accepted", Wrong: "|| d.Verdict == Refused"},
		"the officer names mixers":   {File: call, Right: "!bytes.Equal(fixed.Bytes, e.Bytes)", Wrong: "bytes.Equal(fixed.Bytes, nil)"},
		"a refusal is confirmed":     {File: "decide.go", Right: "if c.Verdict == charter.Refused {", Wrong: "if false {"},
		"a lost race is not retried": {File: "ledger.go", Right: "journal.ErrFenced) {\n\t\t\tcontinue", Wrong: "journal.ErrFenced) {\n\t\t\treturn nil"},
		"an old folder goes on":      {File: "ledger.go", Right: "l.State().Machine != l.machine &&", Wrong: "false &&"},
	} {
		t.Run(name, func(t *testing.T) { bug.Fails(t, "-run", "^TestOnlyAllowedCallsOpen$", "-failfast", ".") })
	}
}

func TestOnlyAnOverdueElectionIsAbandoned(t *testing.T) {
	w := newWorld(t, 0)
	a := w.call()
	for a == nil || a.broken != "" {
		a = w.call()
	}
	w.race(2, []*attempt{a})
	l, closes := w.groups[2].ledgers[1], time.Unix(a.Election.Closes, 0)
	if l.Abandon(t.Context(), a.Name, "A mixer is lost", closes.Add(-time.Second)) == nil {
		t.Error("an election is abandoned before its closing time")
	}
	w.check(l.Abandon(t.Context(), a.Name, "A mixer is lost", closes))
	if c := l.State().Cases[a.Name]; c.Ended == 0 || l.Decision(c).Reason != "A mixer is lost" {
		t.Errorf("it goes on, or the reason is not public: %+v", c.Progress)
	}
}

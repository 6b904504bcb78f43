package registrar_test

import (
	"bytes"
	"encoding/csv"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/importing"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/party/registrar/postal"
	"hustings/internal/party/registrar/sending"
	"hustings/internal/party/registrar/smtptest"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

var seasonSeeds = flag.Uint64("season-seeds", 4, "the number of seeds that TestOnlyMembersHoldCodes tries")

// Both registrars take random steps, and then do what they are advised to. The test goes by the mails and files that really left, and by the log.
// Every address that a member no longer has is a stranger's. Each member then claims with the codes that have reached them.
// With their journals, restored registrars are advised nothing, and nobody may be left for a person to decide on.
func TestOnlyMembersHoldCodes(t *testing.T) {
	t.Parallel()
	for i := range 2 * *seasonSeeds {
		seed, losesJournals := i/2, i%2 == 1
		t.Run(fmt.Sprint("seed ", seed, ", journals lost ", losesJournals), func(t *testing.T) {
			t.Parallel()
			both := newSeasons(t, seed, losesJournals)
			for range 50 {
				both[0].step()
				both[1].step()
			}
			var held []map[string]election.Code
			for _, s := range both {
				s.finish()
				held = append(held, s.checkVotingCodes())
				s.checkPapers()
			}
			for id, code := range held[0] {
				check(both[0].claim(code, held[1][id]))
			}
		})
	}
}

func (s *season) step() {
	steps := []func(){
		s.correctOne, s.correctOne, s.correctAtDesk, s.changeByList, s.readmit, s.reissue, s.mail, s.mail, s.mailAndCorrect, s.mailAndDie,
		s.print, s.export, s.bounce, s.bounce, s.takeBackups, s.putCopyBack, s.rebuild,
	}
	step := s.IntN(len(steps))
	s.t.Log(s.own.id.Self, "takes step", step)
	steps[step]()
	s.collectMail()
}

// A delivery is a code that has reached an address.
type delivery struct {
	id, to     string
	code       election.Code
	returnCode string
	warns      bool
	mail       *smtptest.Message
}

// A season is the weeks in which a registrar gets its codes out.
type season struct {
	*poll
	*rand.Rand
	own *office
	// both holds the first registrar's season, and the second's.
	both []*season
	// truth has the members' right details, and listed those that the membership system has.
	truth, listed []members.Member
	moves         int
	delivered     []delivery
	mailsSeen     int
	// onMail is called once, while the server takes the next mail.
	onMail       atomic.Pointer[func()]
	putBack      func()
	slots        bytes.Buffer
	losesJournal bool
}

func newSeasons(t *testing.T, seed uint64, losesJournals bool) []*season {
	const size = 8
	p, both := editedPoll(t, numbered(0, size), electiontest.TakePaper), make([]*season, 2)
	for i, o := range []*office{p.first, p.second} {
		both[i] = &season{poll: p, Rand: rand.New(rand.NewPCG(seed, uint64(i))), own: o, both: both, losesJournal: losesJournals}
		both[i].begin(size)
	}
	return both
}

func (s *season) begin(size int) {
	s.own.smtp = smtptest.Start(s.t, smtptest.Options{Screen: func(m smtptest.Message) error {
		if m.Code() == "" {
			return nil
		}
		if do := s.onMail.Swap(nil); do != nil {
			(*do)()
		}
		return nil
	}})
	for i := range size {
		s.truth = append(s.truth, members.Member{ID: fmt.Sprint("m", i), Name: fmt.Sprint("Member ", i), Email: fmt.Sprintf("m%d@example.org", i), Address: fmt.Sprint(i+1, " Quay Street")})
	}
	s.listed = slices.Clone(s.truth)
	s.importList(nil)
	s.takeBackups()
}

func csvOf(list ...members.Member) string {
	text := "id,name,email,address\n"
	for _, m := range list {
		text += fmt.Sprintf("%s,%s,%s,%s\n", m.ID, m.Name, m.Email, m.Address)
	}
	return text
}

func (s *season) anyID() []string { return []string{s.truth[s.IntN(len(s.truth))].ID} }

// move finds one of a member's addresses to be wrong, and returns their index.
func (s *season) move() int {
	i := s.IntN(len(s.truth))
	s.moves++
	if s.IntN(2) == 0 {
		s.truth[i].Email = fmt.Sprintf("new%d@example.org", s.moves)
	} else {
		s.truth[i].Address = fmt.Sprint(s.moves, " New Road")
	}
	return i
}

func (s *season) correctOne() { s.own.correct(csvOf(s.truth[s.move()])) }

func (s *season) correctAtDesk() {
	before := slices.Clone(s.truth)
	i := s.move()
	edit := importing.Edit{Shown: importing.Addresses{Email: before[i].Email, Postal: before[i].Address}, Typed: importing.Addresses{Email: s.truth[i].Email, Postal: s.truth[i].Address}}
	check(s.own.Desk.As("Ann").Correct(s.t.Context(), s.own.server(), before[i].ID, edit, letter.Options{}))
}

func (s *season) importList(slots []byte) {
	must(s.own.Import(listOf(csvOf(s.listed...)), confirmed(slots)))
	check(s.own.Publish(s.t.Context()))
	s.slots.Reset()
	check(s.own.WritePublishedSlots(&s.slots))
}

func (s *season) changeByList() {
	i := s.move()
	s.listed[i] = s.truth[i]
	s.importList(nil)
}

func (s *season) readmit() {
	must(s.own.Strike(s.t.Context(), s.anyID()))
	s.both[0].importList(nil)
	s.both[1].importList(s.both[0].slots.Bytes())
}

func (s *season) reissue() {
	if s.IntN(2) == 0 {
		must(s.own.Reissue(s.t.Context(), s.anyID()))
	} else {
		must(s.own.CancelPaper(s.t.Context(), s.anyID()))
	}
}

func (s *season) mail() { s.own.send(sending.Selection{Limit: s.IntN(4)}) }

func (s *season) mailAndCorrect() {
	other, fix := s.own.another(), csvOf(s.truth[s.move()])
	s.onMail.Store(new(func() {
		list := must(members.Read(strings.NewReader(fix), members.Options{Corrections: true}))
		if _, err := other.CorrectAll(s.t.Context(), list, confirmed(nil).Confirmer); !errors.Is(err, store.ErrChanged) {
			check(err)
		}
	}))
	s.own.send(everyone)
	s.onMail.Store(nil)
	other.correct(fix)
	check(other.Settle(s.t.Context()))
}

// mailAndDie takes the database from under a mailing, so that it records nothing more.
func (s *season) mailAndDie() {
	doomed := s.own.another()
	s.onMail.Store(new(func() { check(doomed.Close()) }))
	_, err := doomed.Send(s.t.Context(), doomed.server(), everyone, letter.Options{})
	if s.onMail.Swap(nil) != nil {
		check(err)
	}
}

func (s *season) collectMail() {
	all := s.own.smtp.Messages()
	for _, m := range all[s.mailsSeen:] {
		if m.Code() != "" {
			s.deliver(m.To, m.Body, mailedReturnCode).mail = &m
		}
	}
	s.mailsSeen = len(all)
}

var (
	addressee     = regexp.MustCompile(`for member (\S+) alone`)
	postalAddress = regexp.MustCompile(`\n(.*)</address>`)
)

func (s *season) deliver(to, text string, returnCode *regexp.Regexp) *delivery {
	d := delivery{id: addressee.FindStringSubmatch(text)[1], to: to, code: must(s.ParseCode(smtptest.Codes(text)[0])), warns: strings.Contains(text, "vote again")}
	if match := returnCode.FindStringSubmatch(text); match != nil {
		d.returnCode = match[1]
	}
	s.delivered = append(s.delivered, d)
	return &s.delivered[len(s.delivered)-1]
}

func (s *season) print() { s.printFor(sending.Selection{All: s.IntN(2) == 0}) }

func (s *season) printFor(selection sending.Selection) {
	files, _, err := s.own.Letters(s.t.Context(), s.t.TempDir(), selection, letter.Options{})
	check(err)
	for _, file := range files {
		for _, text := range strings.Split(read(file), "<header></header>\n<address>")[1:] {
			s.deliver(postalAddress.FindStringSubmatch(text)[1], text, printedReturnCode)
		}
	}
}

// export gives each row to a firm that both mails and posts it.
func (s *season) export() {
	for _, row := range s.own.exported(everyone) {
		for _, to := range []string{row["email"], row["address"]} {
			s.delivered = append(s.delivered, delivery{id: row["id"], to: to, code: must(s.ParseCode(row["code"])), returnCode: row["return_code"], warns: strings.Contains(row["notice"], "vote again")})
		}
	}
}

// exported writes a mail merge, and returns its rows.
func (o *office) exported(s sending.Selection) (named []map[string]string) {
	files, _, err := o.Export(o.t.Context(), o.t.TempDir(), s, letter.Options{})
	check(err)
	for _, file := range files {
		rows := must(csv.NewReader(strings.NewReader(strings.TrimPrefix(read(file), "\ufeff"))).ReadAll())
		for _, cells := range rows[1:] {
			row := map[string]string{}
			for i, cell := range cells {
				row[rows[0][i]] = cell
			}
			named = append(named, row)
		}
	}
	return named
}

// bounce reports on the last mail. One that fails has reached nobody.
func (s *season) bounce() {
	last := len(s.delivered) - 1
	if last < 0 || s.delivered[last].mail == nil {
		return
	}
	action := []string{"failed", "delayed"}[s.IntN(2)]
	s.own.readBounces(reportOn(*s.delivered[last].mail, action, s.IntN(2) == 0))
	if action == "failed" {
		s.delivered = s.delivered[:last]
	}
}

func (s *season) takeBackups() {
	if s.losesJournal {
		s.putBack = s.own.backUp()
	} else {
		s.putBack = s.own.snapshot()
	}
}

func (s *season) putCopyBack() {
	s.putBack()
	s.catchUp()
}

// rebuild loses the whole machine.
func (s *season) rebuild() {
	if !s.losesJournal {
		s.own.restore()
		return
	}
	mailServer := s.own.smtp
	s.own = newOffice(s.t, s.own.id)
	s.own.smtp = mailServer
	s.catchUp()
}

// catchUp does what a registrar is told to that has lost its journal.
func (s *season) catchUp() {
	if !s.losesJournal {
		s.takeBackups()
		return
	}
	options := confirmed(s.slots.Bytes())
	options.OwnSlots = true
	must(s.own.Import(listOf(csvOf(s.listed...)), options))
	check(s.own.Publish(s.t.Context()))
	s.own.correct(csvOf(s.truth...))
	s.own.vouch()
	s.takeBackups()
}

func (s *season) finish() {
	s.own.send(everyone)
	s.collectMail()
	s.printFor(everyone)
	for _, m := range s.own.listed(registrar.State.Undelivered) {
		if !s.losesJournal {
			s.t.Errorf("%s is left out: %s", m.ID, m.Reason)
		}
		wantText(s.t.(*testing.T), m.Reason, "--member")
		s.printFor(sending.Selection{Members: []string{m.ID}})
	}
}

func (s *season) isMembers(d delivery) bool {
	return slices.ContainsFunc(s.truth, func(m members.Member) bool { return m.ID == d.id && (m.Email == d.to || m.Address == d.to) })
}

func (s *season) checkVotingCodes() map[string]election.Code {
	versions, struck := map[int]int{}, map[int]bool{}
	for _, entry := range must(s.own.id.Board.AllEntries(s.t.Context(), election.KindReissue, election.KindStrike)) {
		switch x := entry.(type) {
		case *election.Strike:
			struck[x.Slot] = true
		case *election.Reissue:
			if x.Registrar == s.own.id.Self.Index {
				versions[x.Slot] = x.Version
			}
		}
	}
	held := map[string]election.Code{}
	for _, d := range s.delivered {
		switch earlier, hasOne := held[d.id]; {
		case struck[d.code.Slot] || versions[d.code.Slot] != d.code.Version:
		case !s.isMembers(d):
			s.t.Errorf("the code of %s works at %s", d.id, d.to)
		case hasOne && earlier != d.code:
			s.t.Errorf("%s has two codes", d.id)
		default:
			held[d.id] = d.code
		}
	}
	if len(held) != len(s.truth) {
		s.t.Errorf("only these members have a code that works: %v", held)
	}
	return held
}

// counts reports whether the first registrar's desk takes an envelope with one of its return codes.
func (p *poll) counts(returnCode string) bool { return p.first.takes(returnCode) }

func (o *office) takes(returnCode string) bool {
	e := o.id.Election
	own := must(paper.ParseCode(e, returnCode))
	err := o.recordEnvelope(returnCode, paper.Code{Slot: own.Slot, Registrar: 1 - own.Registrar}.Format(e))
	if !errors.As(err, new(*postal.RefusedEnvelope)) {
		check(err)
	}
	return err == nil
}

// checkPapers has a person cancel each stranger's paper that the desk would take, which they can only if it is undecided.
func (s *season) checkPapers() {
	for _, d := range s.delivered {
		// A mailbox alone never has the first registrar's return code, so the second's may stay good there.
		isHarmless := d.code.Registrar > 0 && strings.Contains(d.to, "@")
		for d.returnCode != "" && !isHarmless && !s.isMembers(d) && s.own.takes(d.returnCode) {
			if err := s.own.DecidePaper(s.t.Context(), []string{d.id}, true); err != nil || !s.losesJournal {
				s.t.Fatalf("the paper of %s counts from %s: %v", d.id, d.to, err)
			}
		}
	}
	for i, d := range s.delivered {
		tells := func(later delivery) bool { return later.id == d.id && s.isMembers(later) && later.warns }
		if d.returnCode != "" && s.isMembers(d) && !s.own.takes(d.returnCode) && !slices.ContainsFunc(s.delivered[i+1:], tells) {
			s.t.Errorf("%s was not told that their paper at %s is cancelled", d.id, d.to)
		}
	}
}

package registrar_test

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"hustings/internal/party/registrar"
	"hustings/internal/party/registrar/letter"
	"hustings/internal/party/registrar/members"
	"hustings/internal/party/registrar/paper"
	"hustings/internal/party/registrar/smtptest"
	"hustings/internal/party/registrar/store"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

// The first registrar takes random steps, and then does what it is advised to. The test goes by the mails and files that really left, and by the log.
// Every address that a member no longer has is a stranger's.
func TestOnlyMembersHoldCodes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := newSeason(t, seed)
			steps := []func(){
				s.correctOne, s.correctOne, s.correctAtDesk, s.changeByList, s.readmit, s.reissue, s.mail, s.mail, s.mailAndCorrect, s.mailAndDie,
				s.print, s.export, s.bounce, s.bounce, s.takeBackups, s.putCopyBack, s.rebuild,
			}
			for range 50 {
				step := s.IntN(len(steps))
				t.Log("step", step)
				steps[step]()
				s.collectMail()
			}
			s.finish()
			s.checkVotingCodes()
			s.checkPapers()
		})
	}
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
	// truth has the members' right details, and listed those that the membership system has.
	truth, listed []members.Member
	moves         int
	delivered     []delivery
	mailsSeen     int
	// onMail is called once, while the server takes the next mail.
	onMail             atomic.Pointer[func()]
	putBack            func()
	slots, corrections bytes.Buffer
}

func newSeason(t *testing.T, seed uint64) *season {
	const size = 8
	s := &season{poll: editedPoll(t, numbered(0, size), electiontest.TakePaper), Rand: rand.New(rand.NewPCG(seed, 0))}
	s.first.smtp = smtptest.Start(t, smtptest.Options{Screen: func(m smtptest.Message) error {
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
	s.importList()
	s.takeBackups()
	return s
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

func (s *season) correctOne() { s.first.correct(csvOf(s.truth[s.move()])) }

func (s *season) correctAtDesk() {
	before := slices.Clone(s.truth)
	i := s.move()
	edit := registrar.Edit{Shown: registrar.Addresses{Email: before[i].Email, Postal: before[i].Address}, Typed: registrar.Addresses{Email: s.truth[i].Email, Postal: s.truth[i].Address}}
	check(s.first.As("Ann").Correct(s.t.Context(), s.first.server(), before[i].ID, edit, letter.Options{}))
}

func (s *season) importList() {
	must(s.first.Import(listOf(csvOf(s.listed...)), confirmed(nil)))
	check(s.first.Publish(s.t.Context()))
	s.slots.Reset()
	check(s.first.WritePublishedSlots(&s.slots))
	s.saveCorrections()
}

func (s *season) changeByList() {
	i := s.move()
	s.listed[i] = s.truth[i]
	s.importList()
}

func (s *season) readmit() {
	must(s.first.Strike(s.t.Context(), s.anyID()))
	s.importList()
	must(s.second.Import(listOf(csvOf(s.listed...)), confirmed(s.slots.Bytes())))
	check(s.second.Publish(s.t.Context()))
}

func (s *season) reissue() {
	if s.IntN(2) == 0 {
		must(s.first.Reissue(s.t.Context(), s.anyID()))
	} else {
		must(s.first.CancelPaper(s.t.Context(), s.anyID()))
	}
}

func (s *season) mail() { s.first.send(registrar.Selection{Limit: s.IntN(4)}) }

func (s *season) mailAndCorrect() {
	other, fix := s.first.another(), csvOf(s.truth[s.move()])
	s.onMail.Store(new(func() {
		list := must(members.Read(strings.NewReader(fix), members.Options{Corrections: true}))
		if _, err := other.CorrectAll(s.t.Context(), list, confirmed(nil).Confirmer); !errors.Is(err, store.ErrChanged) {
			check(err)
		}
	}))
	s.first.send(everyone)
	s.onMail.Store(nil)
	other.correct(fix)
	check(other.Settle(s.t.Context()))
}

// mailAndDie takes the database from under a mailing, so that it records nothing more.
func (s *season) mailAndDie() {
	doomed := s.first.another()
	s.onMail.Store(new(func() { check(doomed.Close()) }))
	_, err := doomed.Send(s.t.Context(), doomed.server(), everyone, letter.Options{})
	if s.onMail.Swap(nil) != nil {
		check(err)
	}
}

func (s *season) collectMail() {
	all := s.first.smtp.Messages()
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

func (s *season) print() { s.printFor(registrar.Selection{All: s.IntN(2) == 0}) }

func (s *season) printFor(selection registrar.Selection) {
	files, _, err := s.first.Letters(s.t.Context(), s.t.TempDir(), selection, letter.Options{})
	check(err)
	for _, file := range files {
		for _, text := range strings.Split(read(file), "<header></header>\n<address>")[1:] {
			s.deliver(postalAddress.FindStringSubmatch(text)[1], text, printedReturnCode)
		}
	}
}

// export gives each row to a firm that both mails and posts it.
func (s *season) export() {
	for _, row := range s.first.exported(everyone) {
		for _, to := range []string{row["email"], row["address"]} {
			s.delivered = append(s.delivered, delivery{id: row["id"], to: to, code: must(s.ParseCode(row["code"])), returnCode: row["return_code"], warns: strings.Contains(row["notice"], "vote again")})
		}
	}
}

// exported writes a mail merge, and returns its rows.
func (o *office) exported(s registrar.Selection) (named []map[string]string) {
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
	s.first.readBounces(reportOn(*s.delivered[last].mail, action, s.IntN(2) == 0))
	if action == "failed" {
		s.delivered = s.delivered[:last]
	}
}

func (s *season) saveCorrections() {
	s.corrections.Reset()
	check(s.first.WriteCorrections(&s.corrections))
}

func (s *season) takeBackups() {
	s.putBack = s.first.backUp()
	s.saveCorrections()
}

func (s *season) putCopyBack() {
	s.putBack()
	s.catchUp()
}

// rebuild loses the whole machine. The saved corrections lack any since they were last written.
func (s *season) rebuild() {
	mailServer := s.first.smtp
	s.first = newOffice(s.t, s.first.id)
	s.first.smtp = mailServer
	s.catchUp()
}

// catchUp does what a restored registrar is told to.
func (s *season) catchUp() {
	options := confirmed(s.slots.Bytes())
	options.OwnSlots = true
	options.Corrections = s.corrections.Bytes()
	must(s.first.Import(listOf(csvOf(s.listed...)), options))
	check(s.first.Publish(s.t.Context()))
	s.first.correct(csvOf(s.truth...))
	s.first.vouch()
	s.takeBackups()
}

func (s *season) finish() {
	s.first.send(everyone)
	s.collectMail()
	s.printFor(everyone)
	for _, m := range s.first.listed(registrar.State.Undelivered) {
		wantText(s.t.(*testing.T), m.Reason, "--member")
		s.printFor(registrar.Selection{Members: []string{m.ID}})
	}
}

func (s *season) isMembers(d delivery) bool {
	return slices.ContainsFunc(s.truth, func(m members.Member) bool { return m.ID == d.id && (m.Email == d.to || m.Address == d.to) })
}

func (s *season) checkVotingCodes() {
	versions, struck := map[int]int{}, map[int]bool{}
	for _, entry := range must(s.first.id.Board.AllEntries(s.t.Context(), election.KindReissue, election.KindStrike)) {
		switch x := entry.(type) {
		case *election.Strike:
			struck[x.Slot] = true
		case *election.Reissue:
			versions[x.Slot] = x.Version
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
}

// counts reports whether the first registrar's desk takes an envelope with one of its return codes.
func (p *poll) counts(returnCode string) bool {
	e := p.first.id.Election
	own := must(paper.ParseCode(e, returnCode))
	err := p.first.recordEnvelope(returnCode, paper.Code{Slot: own.Slot, Registrar: 1}.Format(e))
	if !errors.As(err, new(*registrar.RefusedEnvelope)) {
		check(err)
	}
	return err == nil
}

// checkPapers has a person cancel each stranger's paper that the desk would take, which they can only if it is undecided.
func (s *season) checkPapers() {
	check(s.first.CountEnvelopes(0))
	for _, d := range s.delivered {
		for d.returnCode != "" && !s.isMembers(d) && s.counts(d.returnCode) {
			if err := s.first.DecidePaper(s.t.Context(), []string{d.id}, true); err != nil {
				s.t.Fatalf("the paper of %s counts from %s: %v", d.id, d.to, err)
			}
		}
	}
	for i, d := range s.delivered {
		tells := func(later delivery) bool { return later.id == d.id && s.isMembers(later) && later.warns }
		if d.returnCode != "" && s.isMembers(d) && !s.counts(d.returnCode) && !slices.ContainsFunc(s.delivered[i+1:], tells) {
			s.t.Errorf("%s was not told that their paper at %s is cancelled", d.id, d.to)
		}
	}
}

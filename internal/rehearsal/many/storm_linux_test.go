package many

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/internal/party/registrar"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal"
	"hustings/internal/rehearsal/report"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/server/identity"
	"hustings/internal/server/node"
	"hustings/internal/standing/chair"
	"hustings/internal/standing/ledger"
	"hustings/internal/testkit/planttest"
	"hustings/internal/transport/hedge"
	"hustings/internal/transport/remote"
	"hustings/internal/util/wait"
	"hustings/voter"
)

var (
	seeds   = flag.Uint64("seeds", 1, "the number of random meetings")
	planted = flag.Bool("planted", false, "try the random meeting on planted bugs")
)

// A trouble is what befalls one round of a storm. Each round also has reissued codes, replayed entries, and ballots that race its end.
type trouble string

const (
	twoWordings trouble = "two wordings"
	voided      trouble = "void while open"
	restarted   trouble = "a group restarts"
	lost        trouble = "a group is lost"
	calm        trouble = "nothing else"
)

// A storm is a meeting on real servers, whose steps are drawn from a seed. No step depends on how long another takes.
type storm struct {
	*meeting
	draw      *rand.Rand
	registrar *node.Identity
	codes     registrar.Codes
	phones    []*phone
	// victim is the group that is killed, and revive brings it back.
	victim int
	revive func()
	// falsehood replaces its first text by its second in the news of the issuer that every phone follows at first.
	falsehood wait.Value[[2]string]

	mu sync.Mutex
	// sent has the claims, ballots and chair's entries of earlier rounds.
	sent [][]byte
	// receipts counts them for each option, under the wording that their phones showed.
	receipts map[string][]int
	// titles has the wording of each round that the chair saw verified.
	titles map[int]string
}

type phone struct {
	slot, version int
	shown         wait.Value[voter.Round]
}

// TestEveryRoundIsVoidOrCountsItsReceipts is the invariant of meetings, under the wording that each phone showed.
func TestEveryRoundIsVoidOrCountsItsReceipts(t *testing.T) {
	program := buildPrograms(t)
	w, err := workload.Parse([]byte(`{"members": 24, "rounds": [{"contests": [{"id": "m", "rule": "motion"}]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	counts := workload.Counts{election.Board: 5, election.Issuer: 3, election.Intake: 1, election.Mixer: 5}
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			o := rehearsal.Options{Program: program, Dir: t.TempDir(), Logf: t.Logf}
			r, err := rehearse(t.Context(), w, counts, rehearsal.Settings{Suite: election.TestSmall, Registrars: 1}, o, func(c *coordinator) agenda {
				return &storm{meeting: newMeeting(c), draw: rand.New(rand.NewPCG(seed, 0)), receipts: map[string][]int{}, titles: map[int]string{}}
			})
			if err != nil {
				t.Fatal(err)
			} else if !r.OK {
				t.Fatal(strings.Join(r.Violations, "\n"))
			}
		})
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if !*planted {
		t.Skip("needs -planted")
	}
	const rules = "../../protocol/election/"
	// Each bug is listed under the words with which the test must fail.
	for words, bug := range map[string]planttest.Bug{
		"a replayed stop is accepted":  {File: rules + "signature.go", Right: "Author() == Registrar {", Wrong: "Author() == Registrar || Kind(encoded[0]) == KindStop {"},
		"a replayed claim is accepted": {File: rules + "claim.go", Right: "k.claimTranscript.Clone()", Wrong: `(&Election{}).transcript("claim")`},
		"cast after the round's end":   {File: rules + "kinds.go", Right: `"ballot", 1, "", Voting, Closing,`, Wrong: `"ballot", 1, "", Voting, Mixing,`},
		"is not refused as old":        {File: "../../standing/meeting/follow.go", Right: "Reissue:\n\t\tlog.copied = append(log.copied, raw)", Wrong: "Reissue:"},
		"ballots in all":               {File: "../../protocol/checker/meeting.go", Right: "if report.Void == nil {", Wrong: "if true {"},
		"the record has":               {File: "../../protocol/checker/meeting.go", Right: "range state.Rounds() {", Wrong: "range state.Rounds()[1:] {"},
	} {
		t.Run(words, func(t *testing.T) {
			if output := bug.Fails(t, "-run", "^TestEveryRoundIsVoid", "-failfast", "."); !bytes.Contains(output, []byte(words)) {
				t.Errorf("it fails for another reason:\n%s", output)
			}
		})
	}
}

func (s *storm) hold(ctx context.Context) error { return s.preside(ctx, s.rage) }

func (s *storm) rage(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, s.patience())
	defer cancel()
	if err := s.seat(ctx); err != nil {
		return err
	}
	troubles := []trouble{twoWordings, voided, restarted, lost}
	s.draw.Shuffle(len(troubles), func(i, j int) { troubles[i], troubles[j] = troubles[j], troubles[i] })
	s.victim = s.draw.IntN(len(s.id.Election.Issuers))
	for i, trouble := range append(troubles, calm) {
		s.Logf("motion %d: %s", i+1, trouble)
		if err := s.vote(ctx, fmt.Sprint("Motion ", i+1), trouble); err != nil {
			return fmt.Errorf("motion %d (%s): %w", i+1, trouble, err)
		}
	}
	return errors.Join(s.chair.Adjourn(ctx), s.announce(ctx, fmt.Sprint(eventDecided, 0), nil))
}

func (s *storm) seat(ctx context.Context) (err error) {
	e, key := s.id.Election, ledger.RoleKey(s.keys[election.Party{Role: election.Registrar}], election.Registrar)
	if s.registrar, err = identity.New(e, s.id.Network, key, election.Registrar); err != nil {
		return err
	}
	g, config, _, err := s.generator(ctx, meetingOffice)
	if err != nil {
		return err
	}
	s.codes = g.Registrars[0]
	for slot := range s.workload.Members {
		entered, err := voter.Enter(config)
		if err != nil {
			return err
		}
		p := &phone{slot: slot}
		s.phones = append(s.phones, p)
		go func() {
			for round := range entered.Follow(ctx, &http.Client{Transport: falseIssuer{remote.NewTransport(), g.Issuers[0], &s.falsehood}}, 0) {
				p.shown.Set(round)
			}
		}()
	}
	return nil
}

// A falseIssuer changes the answers of one issuer.
type falseIssuer struct {
	http.RoundTripper
	issuer    string
	falsehood *wait.Value[[2]string]
}

func (l falseIssuer) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := l.RoundTripper.RoundTrip(r)
	if err != nil || !strings.HasPrefix(r.URL.String(), l.issuer+"/meeting") {
		return answer, err
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	change := l.falsehood.Load()
	body = bytes.ReplaceAll(body, []byte(change[0]), []byte(change[1]))
	answer.Body, answer.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	return answer, err
}

func motionOn(title string) []election.Contest {
	return []election.Contest{{ID: "m", Rule: count.Motion, Title: title}}
}

// vote takes one motion from its notice to its end.
func (s *storm) vote(ctx context.Context, title string, trouble trouble) (err error) {
	if trouble == twoWordings {
		if title, err = s.raceWordings(ctx, title+" as moved", title+" as amended"); err != nil {
			return err
		}
	} else if _, err := s.chair.Prepare(ctx, motionOn(title)); err != nil {
		return err
	}
	// A code that is replaced after the notice is dead in the round too.
	order := s.draw.Perm(len(s.phones))
	replaced := s.phones[order[0]]
	if err := s.reissue(ctx, replaced); err != nil {
		return err
	}
	number, err := s.chair.Put(ctx, motionOn(title))
	if err != nil {
		return err
	}
	round, err := s.id.InRound(s.chair.State.Load().Round(number).Election())
	if err != nil {
		return err
	}
	if err := errors.Join(s.replay(ctx, round), s.tryOldCode(ctx, number, replaced)); err != nil {
		return err
	}
	early, racing := order[:6+s.draw.IntN(6)], order[12:14+s.draw.IntN(10)]
	if err := s.cast(ctx, number, early, nil); err != nil {
		return err
	}
	if trouble == restarted || trouble == lost {
		s.kill()
	}
	if trouble == restarted {
		s.revive()
	}
	end := func() error { return s.chair.Close(ctx, number, 0) }
	if trouble == voided {
		end = func() error { return s.chair.Void(ctx, number, "It was put by mistake.") }
	}
	if err := s.cast(ctx, number, racing, end); err != nil {
		return err
	}
	s.sent = append(s.sent, round.Sign(&election.Stop{}), round.Sign(&election.Void{Reason: "A replay"}))
	if trouble == lost {
		if err := s.goOnWithout(ctx, number); err != nil {
			return err
		}
	}
	state, _ := s.chair.State.Until(ctx, func(s chair.State) bool { return s.Round(number).Stage.Ended() })
	switch r := state.Round(number); {
	case r.Stage == chair.Verified && trouble != voided:
		s.titles[number] = title
	case r.Stage != chair.Void || trouble != voided && trouble != lost:
		return fmt.Errorf("the round is %s. %s%s", r.Stage, r.Reason, r.Waiting)
	}
	return nil
}

// raceWordings posts two notices with one number, and has an issuer pass on the one that lost. It returns the other's title.
func (s *storm) raceWordings(ctx context.Context, titles ...string) (string, error) {
	rolls, err := s.id.Board.AllEntries(ctx, election.KindRoll)
	if err != nil {
		return "", err
	}
	state := s.chair.State.Load()
	number, notices, errs := len(state.Rounds)+1, make([][]byte, len(titles)), make([]error, len(titles))
	var posting sync.WaitGroup
	for i, title := range titles {
		agenda := election.Agenda{Rolls: []election.Hash{rolls[0].(*election.Roll).Keys.Index}, Omitted: state.Omitted, Contests: motionOn(title)}
		notice, _, err := s.id.Election.NewNotice(number, agenda, s.id.Key.Signing())
		if err != nil {
			return "", err
		}
		notices[i] = s.id.Sign(notice)
		posting.Go(func() { _, errs[i] = s.id.Board.Submit(ctx, notices[i]) })
	}
	posting.Wait()
	won := slices.Index(errs, nil)
	if won < 0 || errs[1-won] == nil {
		return "", fmt.Errorf("two notices with one number got the answers %v", errs)
	}
	s.falsehood.Set([2]string{base64.StdEncoding.EncodeToString(notices[won]), base64.StdEncoding.EncodeToString(notices[1-won])})
	s.chair.State.Until(ctx, func(s chair.State) bool { return len(s.Rounds) >= number })
	return titles[won], nil
}

func (s *storm) reissue(ctx context.Context, p *phone) error {
	p.version++
	key := s.registrar.Election.CodeKeys([]election.Code{s.codes.Code(p.slot, p.version)})[0]
	_, err := s.registrar.Board.Post(ctx, s.registrar.Sign(&election.Reissue{Slot: p.slot, Version: p.version, Key: key}))
	return err
}

// replay sends the earlier rounds' entries to a round, each where it belongs.
func (s *storm) replay(ctx context.Context, round *node.Identity) error {
	var sending errgroup.Group
	issuers, intakes := round.Network.URLs(round.Election, election.Issuer), round.Network.URLs(round.Election, election.Intake)
	for _, entry := range s.sent {
		url := map[election.Kind]string{election.KindClaim: issuers[s.draw.IntN(len(issuers))] + "/claim", election.KindBallot: intakes[0] + "/ballot"}[election.Kind(entry[0])]
		sending.Go(func() (err error) {
			if url == "" {
				_, err = round.Board.Submit(ctx, entry)
			} else {
				_, err = remote.Call(ctx, http.DefaultClient, url, entry, 1<<20, hedge.SilenceTime)
			}
			if err == nil {
				return fmt.Errorf("a replayed %s is accepted", election.Kind(entry[0]))
			}
			return nil
		})
	}
	return sending.Wait()
}

// claim returns a credential once the phone shows the round.
func (s *storm) claim(ctx context.Context, number int, p *phone, version int) (*voter.Client, voter.Credential, error) {
	round, shown := p.shown.Until(ctx, func(r voter.Round) bool { return r.Number == number })
	if !shown {
		return nil, voter.Credential{}, errors.New("a phone never shows the round")
	}
	claim, err := round.Client.NewClaim(ctx, voter.NewSecret(), []voter.Code{s.codes.Code(p.slot, version)})
	if err != nil {
		return nil, voter.Credential{}, err
	}
	s.keep(claim.Entry)
	credential, err := round.Client.Obtain(ctx, claim, round.Issuer)
	return round.Client, credential, err
}

func (s *storm) keep(entry []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sent = append(s.sent, entry)
}

func refusedAs(err error, reason voter.Reason) bool {
	refusal, refused := errors.AsType[*voter.Refusal](err)
	return refused && refusal.Reason == reason
}

func (s *storm) tryOldCode(ctx context.Context, number int, p *phone) error {
	if _, _, err := s.claim(ctx, number, p, p.version-1); !refusedAs(err, voter.OldCode) {
		return errors.Join(errors.New("a code that was replaced is not refused as old"), err)
	}
	return nil
}

// cast has some phones claim, and then cast at once. If end is set, it ends the round just then, and their ballots may be late. The first one's is.
func (s *storm) cast(ctx context.Context, number int, slots []int, end func() error) error {
	var voting errgroup.Group
	var claiming sync.WaitGroup
	claiming.Add(len(slots))
	ended := make(chan struct{})
	for _, slot := range slots {
		option, delay := 1+s.draw.IntN(3), time.Duration(s.draw.IntN(60))*time.Millisecond
		voting.Go(func() error {
			client, credential, err := s.claim(ctx, number, s.phones[slot], s.phones[slot].version)
			claiming.Done()
			if err != nil {
				return err
			}
			marked, err := client.Encrypt(voter.Marks{{option}})
			if err != nil {
				return err
			}
			ballot := client.Seal(credential, marked)
			s.keep(s.chair.State.Load().Round(number).Election().Encode(ballot))
			claiming.Wait()
			isLate := end != nil && slot == slots[0] && wait.For(ctx, ended)
			wait.Sleep(ctx, delay)
			if _, err := client.Cast(ctx, ballot, voter.AnyNode); end != nil && refusedAs(err, voter.TooLate) {
				return nil
			} else if err != nil || isLate {
				return cmp.Or(err, errors.New("a ballot has a receipt, though it was cast after the round's end"))
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			title := client.Election().Contests[0].Title
			if s.receipts[title] == nil {
				s.receipts[title] = make([]int, 3)
			}
			s.receipts[title][option-1]++
			return nil
		})
	}
	if end != nil {
		claiming.Wait()
		voting.Go(func() error {
			defer close(ended)
			return end()
		})
	}
	return voting.Wait()
}

func (s *storm) kill() {
	if s.revive != nil {
		s.revive()
	}
	var restarts []func()
	for _, role := range []election.Role{election.Board, election.Issuer, election.Mixer} {
		restarts = append(restarts, s.servers[election.Party{Role: role, Index: s.victim}].Kill())
	}
	s.revive = sync.OnceFunc(func() {
		for _, restart := range restarts {
			restart()
		}
	})
}

// goOnWithout voids the round that the lost group blocks, and omits that group.
func (s *storm) goOnWithout(ctx context.Context, number int) error {
	err := s.chair.Void(ctx, number, "A mixer was lost.")
	for _, role := range []election.Role{election.Issuer, election.Mixer} {
		err = errors.Join(err, s.chair.Omit(ctx, election.Party{Role: role, Index: s.victim}.String()))
	}
	return err
}

func (s *storm) judge(ctx context.Context, _ *report.Report) error {
	verified, err := s.exportAndVerify(ctx, 1)
	if err != nil {
		return err
	}
	rounds, sum := verified.Elections[s.called.Name].Rounds, 0
	if want := len(s.chair.State.Load().Rounds); len(rounds) != want {
		return fmt.Errorf("the record has %d of the %d rounds", len(rounds), want)
	}
	for i, round := range rounds {
		title, counts := s.titles[i+1]
		if counts != (round.Result != nil) {
			return fmt.Errorf("the record and the chair differ on whether round %d is void", i+1)
		} else if !counts {
			continue
		}
		if round.Election != s.chair.State.Load().Round(i+1).Election().ID {
			return fmt.Errorf("the record has another round %d than the chair", i+1)
		}
		for option, votes := range round.Result.Contests[0].Stages[0].Votes {
			if s.receipts[title] == nil || votes != count.Votes(s.receipts[title][option])*count.OneVote {
				return fmt.Errorf("round %d counts %v, and its receipts under the wording %q are %v", i+1, round.Result.Contests[0].Stages[0].Votes, title, s.receipts[title])
			}
			sum += s.receipts[title][option]
		}
	}
	if verified.Ballots != sum {
		return fmt.Errorf("the record counts %d ballots in all, and the rounds with a result have %d receipts", verified.Ballots, sum)
	}
	return nil
}

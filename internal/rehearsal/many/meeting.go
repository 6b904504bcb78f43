package many

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"hustings/audit"
	"hustings/internal/protocol/charter"
	"hustings/internal/protocol/chunk"
	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal"
	"hustings/internal/rehearsal/history"
	"hustings/internal/rehearsal/report"
	"hustings/internal/server/node"
	"hustings/internal/standing/chair"
)

// meetingOffice is the one office of a workload with rounds.
const meetingOffice = "meeting"

// A meeting is the agenda of a workload with rounds.
type meeting struct {
	*coordinator
	// seated closes once the meeting is open, and the five fields after it are set.
	seated  chan struct{}
	called  *charter.Called
	id      *node.Identity
	chair   *chair.Chair
	opened  time.Time
	classes slotClasses
	motions []*motion
	// floor is held while a round is put and open, and guards puts.
	floor chan struct{}
	puts  []*put
	lost  losses
	// patient keeps each round open until every member is done, and so departs from the workload.
	patient bool
}

// slotClasses has the class of each slot, as the registrars drew them. It is nil with one class.
type slotClasses []byte

// Class implements history.Roll.
func (s slotClasses) Class(slot int) int {
	if slot >= len(s) {
		return 0
	}
	return int(s[slot])
}

func newMeeting(c *coordinator) *meeting {
	return &meeting{coordinator: c, seated: make(chan struct{}), floor: make(chan struct{}, 1)}
}

func (m *meeting) hold(ctx context.Context) error { return m.preside(ctx, m.conduct) }

// preside calls the meeting, and keeps the chair's page up to date until conduct returns.
func (m *meeting) preside(ctx context.Context, conduct func(context.Context) error) error {
	if err := m.call(ctx); err != nil {
		return fmt.Errorf("the meeting did not open: %w", err)
	}
	close(m.seated)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return m.chair.Run(ctx) })
	tasks.Go(func() error {
		if err := conduct(ctx); err != nil {
			return err
		}
		stop()
		return nil
	})
	return tasks.Wait()
}

// call returns once the meeting is open, and the machines with voters are ready.
func (m *meeting) call(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, m.patience())
	defer cancel()
	var manifest election.Manifest
	for i := range m.workload.Rounds {
		described, err := rehearsal.Describe(m.workload.Round(i), m.path(pollsFolder))
		if err != nil {
			return err
		}
		for j, c := range described.Contests {
			described.Contests[j].Title = fmt.Sprintf("Item %d: %s", i+1, c.ID)
		}
		manifest.ClassList = described.ClassList
		m.motions = append(m.motions, &motion{index: i, Round: m.workload.Rounds[i], contests: described.Contests, closed: make(chan struct{})})
	}
	now, o := time.Now(), m.officer(meetingOffice)
	manifest.Version, manifest.Title, manifest.Language, manifest.TimeZone = election.Version, "Rehearsal", "en", "UTC"
	manifest.Meeting, manifest.Contests = new(election.MeetingTerms), []election.Contest{}
	manifest.Opens, manifest.Closes = now.Add(-time.Hour).Unix(), now.Add(24*time.Hour).Unix()
	manifest.MixerDeadlineSeconds = m.mixerDeadline(m.workload.Voters())
	called, err := o.Sign(ctx, manifest, now)
	if err != nil {
		return err
	}
	m.called = called
	if m.id, err = o.Gather(ctx, called); err != nil {
		return err
	}
	if members, err := o.Approve(ctx, called, m.id, func(context.Context) error { return nil }); err != nil {
		return err
	} else if members != m.workload.Members {
		return fmt.Errorf("its roll has %d of the %d members", members, m.workload.Members)
	}
	m.opened = time.Now()
	m.Logf("the meeting is open after %.1f s, with %d members", m.opened.Sub(now).Seconds(), m.workload.Members)
	if m.chair, err = chair.New(m.id); err != nil {
		return err
	}
	if err := m.readClasses(ctx); err != nil {
		return err
	}
	if err := m.announce(ctx, eventCall+meetingOffice, announcement{called.Call, m.id.Network.Bytes(), m.classes}); err != nil {
		return err
	}
	return m.awaitEach(ctx, eventReady+meetingOffice+"/", m.Machines.Generators())
}

// readClasses reads them from the public roll.
func (m *meeting) readClasses(ctx context.Context) error {
	e := m.id.Election
	if len(e.Classes) == 1 {
		return nil
	}
	rolls, err := m.id.Board.AllEntries(ctx, election.KindRoll)
	if err != nil {
		return err
	}
	return chunk.Stream(ctx, m.id.Board.Chunks(), rolls[0].(*election.Roll).Keys, func(rows []byte) {
		for row := range slices.Chunk(rows, e.RollRowSize()) {
			m.classes = append(m.classes, byte(election.ReadClass(row[len(row)-e.Rules().IndexSize:])))
		}
	})
}

// busiest gives the latest round that has been put and has not ended, or else the meeting itself.
func (m *meeting) busiest() (now *charter.Called, round int, later bool) {
	select {
	case <-m.seated:
	default:
		return nil, 0, true
	}
	for _, r := range m.chair.State.Load().Rounds {
		if r.Put && !r.Stage.Ended() {
			round = r.Number
		}
	}
	return m.called, round, true
}

func (m *meeting) judge(ctx context.Context, out *report.Report) error {
	verified, err := m.exportAndVerify(ctx, 1)
	if err != nil {
		return err
	}
	name := m.called.Name
	checked := verified.Elections[name].Rounds
	out.Counted, out.Setup = verified.Ballots, rounded(m.opened.Sub(m.began))
	out.Rounds = make([]report.Round, len(m.motions))
	for _, p := range m.puts {
		if p.number > len(checked) {
			return fmt.Errorf("the record lacks round %d", p.number)
		}
		if err := m.judgePut(ctx, p, checked[p.number-1], out); err != nil {
			return fmt.Errorf("%s: %w", p.name(), err)
		}
	}
	if out.Saved != out.Counted {
		return fmt.Errorf("the meeting's record counts %d ballots, and the members hold %d receipts from its rounds with a result", out.Counted, out.Saved)
	}
	return nil
}

// judgePut checks that a round is void in the record just if the chair saw that, and otherwise that it counts exactly its receipts, under the wording that was put.
func (m *meeting) judgePut(ctx context.Context, p *put, checked *audit.Report, out *report.Report) error {
	line := &out.Rounds[p.Index]
	switch isVoid := checked.Result == nil; {
	case checked.Election != p.election.ID:
		return errors.New("the record has another wording than the one that was put")
	case isVoid != p.verified.IsZero():
		return errors.New("the record and the chair differ on whether it is void")
	case isVoid:
		line.Repeats++
		m.accepted[p.election.ID] = false
		return m.readVoters(p.name(), m.start, func(*history.Voter) {})
	}
	voters := 0
	for range m.workload.Turnout(p.Index, p.Opened) {
		voters++
	}
	own, err := m.judgeVoters(ctx, tally{
		name: p.name(), election: p.election, checked: checked, roll: m.classes, voters: voters, since: m.start,
		folder: m.path(rehearsal.RecordFolder, m.called.Name, rehearsal.RecordFolder, election.RoundPath(p.number)),
		clock:  history.Clock{InTime: math.MaxFloat64, Closes: history.MillisOf(p.closed.Sub(m.start))},
	}, out)
	line.Number, line.Omitted, line.Present, line.Saved, line.Counted = p.number, p.election.Round.Omitted, voters, own.Saved, checked.Ballots
	line.Wait, line.PutToShown = own.Wait, math.Round(own.Shown.P99)/1000
	line.PutAt, line.Prepare, line.PutToOpen = rounded(p.Pressed), rounded(m.motions[p.Index].prepared), rounded(p.Opened-p.Pressed)
	line.Open, line.CloseToVerified = rounded(p.closed.Sub(m.start)-p.Opened), rounded(p.verified.Sub(p.closed))
	out.CloseToVerified = max(out.CloseToVerified, line.CloseToVerified)
	out.ClosingTimeToVerified = out.CloseToVerified
	return err
}

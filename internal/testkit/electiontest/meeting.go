package electiontest

import (
	"maps"
	"strconv"

	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/server/partykey"
)

// AsMeeting is an Edit that makes the election a meeting, which allows omission.
func AsMeeting(m *election.Manifest) {
	m.Meeting, m.Contests, m.GraceSeconds = &election.MeetingTerms{Omission: true}, nil, 0
}

// NewNotice returns a meeting's next notice, and its round, whose log is empty. It posts nothing.
func (p *Poll) NewNotice(contests []election.Contest, omitted ...string) (*election.RoundNotice, *Poll) {
	p.t.Helper()
	agenda := election.Agenda{Rolls: p.State.Rolls(), Omitted: omitted, Contests: contests}
	notice, e, err := p.Election.NewNotice(len(p.State.Rounds())+1, agenda, p.Key(election.Officer, 0).Signing())
	p.check(err)
	round := &Poll{Election: e, State: election.NewState(e), Chunks: p.Chunks, t: p.t, members: p.members, keys: map[election.Party]*partykey.Key{}}
	for who, key := range p.keys {
		if who, takesPart := p.PartyIn(e, who); takesPart {
			round.keys[who] = key
		}
	}
	return notice, round
}

// Prepare posts a round's entries up to its approval, with the roll and the reissues of its meeting.
func (p *Poll) Prepare(meeting *Poll) {
	p.t.Helper()
	p.Post(&election.Start{})
	p.PostKeys()
	for _, n := range meeting.State.Notices(0) {
		if kind := n.Entry.Kind(); kind == election.KindRoll || kind == election.KindReissue {
			p.Post(n.Entry)
		}
	}
}

// Put approves and opens a round that is prepared.
func (p *Poll) Put() {
	p.t.Helper()
	p.Post(p.State.Proposal().Approve(), &election.Open{})
}

// Ending names a round's log as it stands.
func (p *Poll) Ending() election.Ending {
	p.t.Helper()
	signed, err := record.OpenCheckpoint(p.Election, p.Files()[record.CheckpointFile])
	p.check(err)
	return election.Ending{Void: p.State.Summary().Void, Size: signed.N, Root: election.Hash(signed.Hash)}
}

// File posts a majority's word in a meeting that a round has an ending.
func (p *Poll) File(number int, ending election.Ending) {
	p.t.Helper()
	for replica := range election.Majority(len(p.Replicas)) {
		p.Post(&election.Filed{Replica: replica, Number: number, Ending: ending})
	}
}

// WithRound returns a meeting's record with that of one round added.
func (f Files) WithRound(number int, round Files) Files {
	f = maps.Clone(f)
	for name, data := range round {
		f["r/"+strconv.Itoa(number)+"/"+name] = data
	}
	return f
}

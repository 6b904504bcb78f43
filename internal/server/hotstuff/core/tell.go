package core

import (
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"
)

// The longest that a member keeps silent towards another.
const (
	heartbeat    = 50 * time.Millisecond
	fetchingBeat = 200 * time.Millisecond // also the least time between statuses, to a replica that fetches a long log
	mixerBeat    = time.Second            // likewise, between a mixer and a replica that does not need it
)

// A stream is what a member has sent another since they last connected.
type stream struct {
	told   Status
	toldAt time.Duration
	shown  Has
	spoken bool
	synced uint64 // the last save before that status
}

// Connected says that the stream of statuses to a member is new, so that those sent before may have been lost.
func (n *Node) Connected(to int) { n.peers[to].stream = stream{} }

func (n *Node) summary() Summary {
	m := &n.mem
	s := Summary{
		Has:    Has{Epoch: m.Epoch, View: m.View, High: m.High.Number, Commit: m.Commit.Number, Standing: m.Standing.reach()},
		Stored: n.stored.View, Votes: n.votes, Leave: n.leave, Nonces: n.nonces, Joined: n.joined, Log: n.stored.Head, Ask: n.ask,
	}
	if n.proposal != nil {
		s.Proposal = m.View
	}
	if n.isReplica() {
		s.Ready = n.ready()
		s.Unvouched = n.unvouched()
		s.Calm = n.calm
		s.Fetching = n.fetching()
		s.Finished = n.finished()
		s.Urgent = n.now < n.urgentUntil
		if !n.adopted() {
			s.Log = n.applied().Tree
		}
	}
	return s
}

// StatusFor returns the status to send to a member now, or nil. The driver asks after each step, while the stream's [Flow] has room.
func (n *Node) StatusFor(to int) *Status {
	p := &n.peers[to]
	beat, eager := heartbeat, true
	switch {
	case n.leaving():
		return nil
	case !n.isReplica() && n.saving() && p.spoken && p.synced == n.synced:
		return nil // A mixer's one status in flight had better hold its vote.
	case !n.isReplica():
		beat, eager = mixerBeat, p.Urgent
	case to >= n.Replicas:
		beat, eager = mixerBeat, n.peers[n.Self].Urgent
	case p.Fetching || n.peers[n.Self].Fetching:
		beat, eager = fetchingBeat, false
	case n.quiet:
		beat = quietBeat
	}
	if n.calm && to >= n.Replicas || p.Calm && (n.calm || !n.isReplica()) {
		beat = restBeat
	}
	due := !p.spoken || n.now-p.toldAt >= beat
	if !due && !eager {
		return nil
	}
	s := n.statusFor(to)
	if !due && n.canWait(to, &s) {
		return nil
	}
	s.Shown = n.show(to, eager)
	same := s.Summary == p.told.Summary && slices.Equal(s.Trees, p.told.Trees) && slices.Equal(s.Wants, p.told.Wants) && len(s.Proof) == len(p.told.Proof)
	if same && s.Shown == (Shown{}) && !due {
		return nil
	}
	p.told = s
	p.toldAt = n.now
	p.spoken = true
	p.synced = n.synced
	return new(s)
}

// canWait reports whether a status between two joined replicas has nothing new that only its sender can say.
// Each makes the certificates for itself, so news of those goes with the next signature or heartbeat.
func (n *Node) canWait(to int, s *Status) bool {
	p := &n.peers[to]
	if max(to, n.Self) >= n.Replicas || !n.joined || !p.Joined {
		return false
	}
	told := &p.told
	proposes := n.Leader(s.View) == n.Self && s.Proposal > told.Proposal
	// The lag is timed by the news of a synced view. A checkpoint's signature soon brings that, if one is to come.
	synced := s.Stored > told.Stored && len(n.blockEnds) == 0
	return !proposes && !synced && !s.signsMore(told) && s.condition() == told.condition() && slices.Equal(s.Wants, told.Wants)
}

// signsMore reports whether a status has a signature that an earlier one lacks.
func (s *Status) signsMore(earlier *Status) bool {
	for kind, vote := range s.Votes {
		if vote.Signature != "" && vote != earlier.Votes[kind] {
			return true
		}
	}
	return slices.ContainsFunc(s.Trees, func(t SignedTree) bool { return !slices.Contains(earlier.Trees, t) })
}

// condition returns a summary without what changes in every view.
func (s Summary) condition() Summary {
	s.Has = Has{Epoch: s.Epoch}
	s.Stored = 0
	s.Votes = [Proposed]Signed{}
	s.Ask = tlog.Tree{}
	return s
}

// statusFor leaves out what the receiver has no use for, so that no status is sent when only that changes.
func (n *Node) statusFor(to int) Status {
	if !n.isReplica() {
		return Status{Summary: n.summary(), Trees: n.cosignatureFor(to)}
	}
	s := Status{Summary: n.peers[n.Self].Summary}
	if to < n.Replicas {
		s.Trees = n.signed
		s.Wants = n.wantsFrom(to)
		return s
	}
	s.Votes = [Proposed]Signed{Timeout: s.Votes[Timeout]}
	if s.Votes[Timeout].Signature == "" {
		s.Stored = 0
	}
	n.askMixer(&s, &n.peers[to])
	return s
}

// show returns what a peer lacks and has not been shown, and notes that it now has been.
// A replica that fetches a log is shown no proposal. A mixer that is not needed is shown only a highest block that is empty. No new
// checkpoint stands while the board is idle, so nothing else would keep replicas on old disks from using its views again.
func (n *Node) show(to int, eager bool) (s Shown) {
	m, p := &n.mem, &n.peers[to]
	has := p.Has
	if has.Epoch != m.Epoch {
		has = Has{Epoch: has.Epoch, Standing: has.Standing}
	}
	lacks := func(number, theirs uint64, shown *uint64) bool {
		if number <= max(theirs, *shown) {
			return false
		}
		*shown = number
		return true
	}
	if lacks(m.Standing.reach(), has.Standing, &p.shown.Standing) {
		s.Standing = m.Standing
	}
	if lacks(m.Epoch, has.Epoch, &p.shown.Epoch) {
		s.Began = m.Began
	}
	spared := to >= n.Replicas && !eager
	if (!spared || len(m.High.Block.Batches) == 0) && lacks(m.High.Number, has.High, &p.shown.High) {
		s.High = m.High
	}
	if spared {
		return s
	}
	if lacks(m.Commit.Number, has.Commit, &p.shown.Commit) {
		s.Commit = m.Commit
	}
	if m.Timeouts != nil && lacks(m.View, has.View, &p.shown.View) {
		s.Timeouts = m.Timeouts
	}
	if eager && n.isReplica() && n.proposal != nil && has.View <= m.View && lacks(m.View, has.Proposal, &p.shown.Proposal) {
		s.Proposal = n.proposal
	}
	return s
}

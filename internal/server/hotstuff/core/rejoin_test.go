package core

import (
	"testing"
	"time"
)

// Random runs seldom turn the loss of one of these rules into a fork, so each is tried by itself.

// restarted returns replica 0 as it starts from a disk.
func restarted(t *testing.T, q Quorum, disk Disk) *subject {
	return &subject{t: t, Node: New(Config{Quorum: q, Crypto: fakeKeys(0), Log: oneLog{}, Nonce: 1}, disk, time.Second)}
}

// hearFrom gives the subject a fresh status of each member, which has joined and synced a view. change may spoil it.
func (s *subject) hearFrom(members []int, view uint64, change func(member int, status *Status)) {
	s.t.Helper()
	for _, member := range members {
		status := &Status{Summary: Summary{Has: Has{Epoch: s.epoch, View: view}, Stored: view, Joined: true, Nonces: [MaxOldReplicas]uint64{1, 2, 3, 4, 5}}}
		change(member, status)
		s.must(s.Hear(member, status, s.now))
	}
	s.step()
	s.step()
}

var otherReplicas = []int{1, 2, 3, 4}

func unchanged(int, *Status) {}

// sound names the case of a table in which the rule must let the member go on.
const sound = "nothing wrong"

// The replica may have voted in view 6, and locked on it. It must wait until all have left that view, and take on their lock.
func TestRejoin(t *testing.T) {
	s := restarted(t, strict, Disk{Log: start})
	won := child(root, 5)
	s.must(s.show(Shown{Timeouts: opens(5)}))
	s.hearFrom(otherReplicas, 5, unchanged)
	s.must(s.show(Shown{Timeouts: opens(7), High: certified(won)}))
	s.hearFrom(otherReplicas, 6, unchanged)
	if s.joined {
		t.Fatal("it joins while the others are in the floor's view")
	}
	s.hearFrom(otherReplicas, 7, unchanged)
	if s.votesFor(child(root, 8), root) || !s.votesFor(child(won, 9), won) {
		t.Fatal("it has not joined with a lock on the highest certificate")
	}
}

// A strict hearing without mixers needs every replica, so one status that does not count is enough to spoil it.
func TestSpoiledHearings(t *testing.T) {
	for name, spoil := range map[string]func(*Status){
		sound:                                func(*Status) {},
		"another epoch":                      func(s *Status) { s.Epoch++ },
		"a view that it has not shown":       func(s *Status) { s.Stored++ },
		"a lock that it has not shown":       func(s *Status) { s.High++ },
		"a checkpoint that it has not shown": func(s *Status) { s.Standing++ },
		"the replica's earlier start":        func(s *Status) { s.Nonces[0] = 9 },
		"another replica's earlier start":    func(s *Status) { s.Nonces[2] = 9 },
	} {
		s := restarted(t, strict, Disk{Log: start})
		s.hearFrom(otherReplicas, 1, func(member int, status *Status) {
			if member == 4 {
				spoil(status)
			}
		})
		if (s.floor > 0) != (name == sound) {
			t.Errorf("with a status of %q the floor is %d", name, s.floor)
		}
	}
}

// Two other replicas are a strict hearing only beside five mixers that have heard of this start.
func TestHearingOfMixers(t *testing.T) {
	for _, nonce := range []uint64{1, 9} {
		s := restarted(t, strict, Disk{Log: start})
		s.hearFrom([]int{1, 2, 5, 6, 7, 8, 9}, 1, func(member int, status *Status) {
			if member == 9 {
				status.Nonces[0] = nonce
			}
		})
		if (s.floor > 0) != (nonce == s.Nonce) {
			t.Errorf("with a mixer that names nonce %d the floor is %d", nonce, s.floor)
		}
	}
}

// An empty log looks like the set-up, in which no issuer is asked. A replica that is fetching the true one must not take it so.
func TestNoHearingWhileFetching(t *testing.T) {
	s := restarted(t, strict, Disk{})
	s.must(s.show(Shown{High: certified(root), Commit: committed(root)}))
	s.hearFrom([]int{1, 2, 5, 6, 7, 8, 9}, 2, unchanged)
	if !s.installing || s.floor > 0 {
		t.Fatalf("it fetches: %v, and its floor is %d", s.installing, s.floor)
	}
}

// The proposal is not on disk, so a leader can show a rival to a member that has restarted.
func TestOneVoteInAView(t *testing.T) {
	s := newSubject(t, 5)
	voted, rival := child(root, 2), child(root, 2, batch(2, 1, 1))
	if !s.votesFor(voted, root) {
		t.Fatal("it does not vote")
	}
	s.Node = New(s.Config, Disk{Save: *s.saved}, s.now)
	if s.votesFor(rival, root) || s.mem.Votes[First].Hash != voted.ID() {
		t.Fatal("it votes twice")
	}
}

// After a view that failed under a leader who is there, somebody may hold a lock that the next leader has not heard of.
func TestWaitForLocks(t *testing.T) {
	s := newSubject(t, 3)
	s.must(s.Hear(2, &Status{Summary: Summary{Has: Has{Epoch: 1}, Ready: true}, Shown: Shown{High: certified(root), Timeouts: opens(3)}}, s.now))
	s.step()
	if s.proposal != nil {
		t.Fatal("it proposes at once")
	}
	s.now += lockWait
	s.step()
	if s.proposal == nil {
		t.Fatal("it does not propose after the wait")
	}
}

func TestAReplicaReportsNoForkBeforeItsFirstStep(t *testing.T) {
	memory := firstMemory(1, Memory{Standing: certify(Claim{Kind: Checkpoint, Number: 3, Hash: tree(3).Hash}, nil)})
	disk := Disk{Save: Save{Memory: memory}, Log: Point{Epoch: 1, Count: 1, Tree: tree(3)}}
	if New(Config{Quorum: strict, Crypto: fakeKeys(0), Log: oneLog{}, Nonce: 1}, disk, time.Second).State().Forked {
		t.Error("it says that its own checkpoint contradicts its log")
	}
}

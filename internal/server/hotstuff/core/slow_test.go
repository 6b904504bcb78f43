package core

import "testing"

// A liar who claims to be quick can make honest leaders seem slow. It must not keep the lead to itself by that.
func TestASlowLeaderIsPassedOverOnlyWhileThatHarmsNobody(t *testing.T) {
	const view = 11 // which replica 1 leads
	for name, c := range map[string]struct {
		mixers           int
		commit, waitedIn uint64
		passes           bool
	}{
		"all is well":                    {7, view - 1, view - 2, true},
		"too few mixers are heard":       {4, view - 1, view - 2, false},
		"a round of views has failed":    {7, view - 6, view - 2, false},
		"a batch has waited for a round": {7, view - 1, view - 6, false},
	} {
		s := newSubject(t, 0)
		s.strikes[1] = maxStrikes
		s.must(s.Take(2, batch(2, c.waitedIn<<numberBits, 1)))
		status := Status{Summary: Summary{Has: Has{Epoch: 1}, Joined: true, Ready: true}}
		for member := 1; member < s.Replicas+c.mixers; member++ {
			s.must(s.Hear(member, &status, s.now))
		}
		last := child(root, c.commit)
		status.Shown = Shown{High: certified(last), Commit: committed(last), Timeouts: opens(view)}
		s.must(s.Hear(1, &status, s.now))
		s.step()
		if passes := s.mem.View == view && s.mem.Votes[Timeout].Cast; passes != c.passes {
			t.Errorf("%s: passes over the leader: %v", name, passes)
		}
	}
}

package boardapi

import (
	"slices"
	"testing"
	"time"
)

func TestGoodReplicas(t *testing.T) {
	at := func(ms time.Duration, slow ...int) *Outlook {
		return &Outlook{Joined: true, Slow: slow, roundTrip: ms * time.Millisecond}
	}
	for name, c := range map[string]struct {
		outlooks []*Outlook
		good     []int
	}{
		"none is heard":            {make([]*Outlook, 3), nil},
		"one site":                 {[]*Outlook{at(1), at(9), nil, {}, at(2)}, []int{0, 1, 4}},
		"sites far apart":          {[]*Outlook{at(80), at(1), at(80), at(80), at(80)}, []int{1}},
		"the nearest is slow":      {[]*Outlook{at(80, 1), at(1), at(90, 1), at(80, 1), at(200)}, []int{0, 2, 3}},
		"two liars blame the rest": {[]*Outlook{at(1, 2, 2, 3, 4, 99), at(1, -1, 2, 3, 4), at(1), at(1), at(1)}, []int{0, 1, 2, 3, 4}},
	} {
		if good := goodReplicas(c.outlooks); !slices.Equal(good, c.good) {
			t.Errorf("%s: the good replicas are %v, not %v", name, good, c.good)
		}
	}
}

package site_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/server/site"
	"hustings/internal/transport/addressbook"
)

func hosts(replicas int, named ...string) site.Hosts {
	e := &election.Election{ID: election.Hash{1}, Manifest: election.Manifest{Version: election.Version, Replicas: make([]election.Card, replicas), PageAddresses: named}}
	e.Issuers = e.Replicas
	network := &addressbook.Network{Nodes: map[election.Party]addressbook.Address{}}
	for i := range replicas {
		network.Nodes[election.Party{Role: election.Issuer, Index: i}] = addressbook.Address{Public: fmt.Sprintf("https://r%d.org", i)}
	}
	return site.NewHosts(e, network)
}

func TestMembersAndTheirSparesAreSpreadEvenly(t *testing.T) {
	h, pairs := hosts(5), map[[2]string]int{}
	for slot := range 200 {
		l := h.Links(slot, "", "A")
		all := []string{l.Own.Address, l.Spare[0].Address, l.Spare[1].Address, l.Check.Address}
		pairs[[2]string(all[:2])]++
		slices.Sort(all)
		if len(slices.Compact(all)) != 4 {
			t.Fatalf("slot %d has a host twice: %+v", slot, l)
		}
		if other := h.Links(slot, "es", "B"); other.Own.Address != l.Own.Address || other.Spare[0].Address != l.Spare[0].Address {
			t.Fatalf("the two letters of slot %d lead to different hosts", slot)
		}
	}
	for pair, members := range pairs {
		if members != 10 {
			t.Errorf("%d members go from %s to %s, want 10", members, pair[0], pair[1])
		}
	}
}

func TestLinks(t *testing.T) {
	for want, got := range map[string]site.Links{
		"https://r0.org/#ID&c=A-B&c=C&l=es | | ":                                  hosts(1).Links(7, "es", "A-B", "C"),
		"https://r1.org/#ID&c=A | https://r0.org/#ID&c=A | https://r0.org/#ID":    hosts(2).Links(7, "", "A"),
		"https://cdn.org/v/#ID&c=A&b=https%3A%2F%2Fr1.org | | https://r0.org/#ID": hosts(2, "https://cdn.org/v/").Links(7, "", "A"),
	} {
		text := got.Own.URL + " |"
		for _, spare := range got.Spare {
			text += " " + spare.URL
		}
		text = strings.ReplaceAll(text+" | "+got.Check.URL, "e="+election.Hash{1}.String(), "ID")
		if text != want {
			t.Errorf("got  %s\nwant %s", text, want)
		}
	}
}

func TestNoLinkLeadsToAGroupThatTakesBallots(t *testing.T) {
	e := &election.Election{Manifest: election.Manifest{Version: election.Version, Issuers: []election.Card{{Name: "North"}, {Name: "South"}}}}
	e.BallotsOnly = []string{"North"}
	h := site.NewHosts(e, &addressbook.Network{Nodes: map[election.Party]addressbook.Address{
		{Role: election.Issuer, Index: 0}: {Public: "https://north.org"},
		{Role: election.Issuer, Index: 1}: {Public: "https://south.org"},
	}})
	if !slices.Equal(h.Addresses, []string{"https://south.org/"}) {
		t.Errorf("the hosts are %q", h.Addresses)
	}
}

func TestALinkToAHostThatHasMovedIsDead(t *testing.T) {
	for name, c := range map[string]struct {
		down  []bool
		moved []int
		want  bool
	}{
		"one is down":                    {[]bool{false, true}, nil, false},
		"both are down":                  {[]bool{true, true}, nil, true},
		"the one that has moved is down": {[]bool{false, true}, []int{1}, false},
		"the other is down":              {[]bool{false, true}, []int{0}, true},
		"a third works":                  {[]bool{false, true, false}, []int{0}, false},
		"both have moved":                {[]bool{false, false}, []int{0, 1}, false},
	} {
		if got := site.Strands(c.down, c.moved); got != c.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}

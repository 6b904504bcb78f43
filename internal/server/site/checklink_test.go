package site_test

import (
	"testing"

	"hustings/internal/protocol/election"
	"hustings/internal/server/site"
)

func TestCheckLink(t *testing.T) {
	id := election.Hash{1}.String()
	for board, h := range map[string]site.Hosts{
		"https://r1.org": hosts(2),
		"https://r0.org": hosts(1, "https://r0.org/", "https://cdn.org/v/"),
	} {
		got, err := site.ParseCheckLink(h.Links(8, "es", "A").Check.For(8, 3).URL)
		if err != nil || got != (site.CheckLink{Election: id, Board: board, Slot: 8, Class: 3}) {
			t.Errorf("got %+v, %v", got, err)
		}
	}
	if only := hosts(1).Links(8, "").Check.For(8, 3); only != (site.Link{}) {
		t.Errorf("the only host checks itself: %v", only)
	}
}

func FuzzParseCheckLink(f *testing.F) {
	f.Add("https://r0.org/#e=00&b=https%3A%2F%2Fr1.org&s=8&k=3")
	f.Fuzz(func(t *testing.T, text string) {
		link, err := site.ParseCheckLink(text)
		if err == nil && (link.Slot < 0 || link.Class < 0) {
			t.Fatalf("got %+v", link)
		}
	})
}

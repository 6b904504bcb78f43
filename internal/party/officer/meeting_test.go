package officer

import (
	"strings"
	"testing"
	"time"

	"hustings/internal/protocol/election"
)

func TestAMeetingsFileHasNoBallotOrTimetable(t *testing.T) {
	const file = "version = 6\nmeeting = true\ntitle = 'Annual meeting'\nopens = 2040-05-01T18:00:00Z\ncloses = 2040-05-01T22:00:00Z\n"
	for more, want := range map[string]string{
		"[[contest]]\nid = 'a'\nrule = 'motion'\ntitle = 'A'": "line 6: a meeting's file has no contests",
		"grace = '5m'":                  "line 6: a meeting cannot have grace",
		"closes_by_hand = true":         "cannot have closes_by_hand",
		"[paper]\nreturn_address = 'X'": "cannot have paper",
	} {
		if _, err := ParseDraft("meeting.toml", []byte(file+more)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("with %q: %v", more, err)
		}
	}
	d, err := ParseDraft("meeting.toml", []byte(file+"[[class]]\nid = 'north'"))
	if err != nil {
		t.Fatal(err)
	}
	var preview strings.Builder
	if err := (Preview{Manifest: d.Manifest, Zone: time.UTC}).Write(&preview); err != nil || !strings.Contains(preview.String(), "This is a MEETING") {
		t.Errorf("%v:\n%s", err, &preview)
	}
	if _, _, err := d.Seal(nil, election.Hash{}, time.Now()); err == nil || !strings.Contains(err.Error(), "needs a charter") {
		t.Errorf("a meeting without standing servers: %v", err)
	}
}

func TestThePreviewCountsTheMixerThatAChairMayLeaveOut(t *testing.T) {
	cards := []election.Card{{Name: "A"}, {Name: "B"}, {Name: "C"}}
	for omission, want := range map[bool]string{false: `"A", "B" and "C" together`, true: `any 2 of "A", "B" and "C"`} {
		m := &election.Manifest{
			Version: 7, Meeting: &election.MeetingTerms{Omission: omission}, IssuerThreshold: 2, ReceiptQuorum: 2,
			Registrars: cards[:1], Replicas: cards, Issuers: cards, Intakes: cards[2:], Mixers: cards,
		}
		text := Collusion(m)
		if !strings.Contains(text, "could match to a member, it takes\n      "+want) || strings.Contains(text, "extending") || strings.Contains(Trust(m), "only the other 2") != omission {
			t.Errorf("with omission %v:\n%s%s", omission, text, Trust(m))
		}
	}
}

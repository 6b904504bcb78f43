package officer

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"hustings/internal/protocol/election"
)

const federation = `version = 1
title = "Federation"
opens = "2030-04-15 12:00 UTC"
closes = "2030-04-18 12:00 Asia/Kolkata"

[[class]]
id = "north"
title = "Northern region"

[[class]]
id = "societies"
weight = 250
open_votes = true

[[contest]]
id = "council"
rule = "approval"
title = "Council"
seats = 3
classes = ["north"]
candidate = [{name = "Ann"}]

[[contest]]
id = "merger"
rule = "motion"
title = "Merger"
classes = ["societies", "north"]
majority = "2 / 3"
quorum = 100
`

func TestClassesAndMotionRulesReachTheManifestAndThePreview(t *testing.T) {
	d, err := parseDraft("e.toml", []byte(federation))
	if err != nil {
		t.Fatal(err)
	}
	m := d.Manifest
	classes := []election.ClassSpec{{ID: "north", Title: "Northern region", Weight: 1}, {ID: "societies", Title: "societies", Weight: 250, OpenVotes: true}}
	merger := election.Contest{ID: "merger", Rule: "motion", Title: "Merger", Classes: []string{"north", "societies"}, Majority: "2/3", Quorum: "100"}
	if m.Version != election.Version || m.TimeZone != "Asia/Kolkata" || !reflect.DeepEqual(m.ClassList, classes) || !reflect.DeepEqual(m.Contests[1], merger) {
		t.Errorf("got %+v", m)
	}
	var preview strings.Builder
	if err := (Preview{Manifest: m, Zone: d.Zone}).Write(&preview); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{
		"Northern region (north): 1 vote each, in council, merger", "250 votes each, in merger\n  Their votes MAY NOT BE SECRET",
		"Only for: north.", "Mark one.", "2 seats will stay unfilled", "at least 2/3 of the votes for and against, and at least 100 members",
	} {
		if !strings.Contains(preview.String(), want) {
			t.Errorf("the preview lacks %q:\n%s", want, &preview)
		}
	}
}

func TestBadClassesAndMotionRulesAreRefusedByLine(t *testing.T) {
	for _, c := range []struct{ from, to, want string }{
		{"weight = 250", "weight = 0", "weight must be from 1"},
		{"weight = 250", "weight = -1", "weight must be from 1"},
		{"weight = 250", "weight = 9223372036854775807", "weight must be from 1"},
		{"weight = 250", "weight = 99999999999999999999", "too large"},
		{"weight = 250", "weight = 2.5", "wrong kind"},
		{`id = "societies"`, `id = "north"`, "give this one its own"},
		{`id = "societies"`, `id = "Big Societies"`, "small letters"},
		{`classes = ["north"]`, `classes = ["nroth"]`, `no class "nroth"`},
		{`classes = ["north"]`, `classes = []`, "nobody could vote"},
		{`classes = ["north"]`, `classes = "north"`, "wrong kind"},
		{`classes = ["north"]`, `majority = "2/3"`, "only a motion has a majority"},
		{`classes = ["north"]`, `quorum = 5`, "only a motion has a quorum"},
		{"open_votes = true", "[[class]]\nid = \"idle\"", "has a vote in no contest"},
		{`majority = "2 / 3"`, `majority = "1/3"`, "under half"},
		{`majority = "2 / 3"`, `majority = "49%"`, "under half"},
		{`majority = "2 / 3"`, `majority = "3/2"`, "up to the whole"},
		{`majority = "2 / 3"`, `majority = "2/0"`, "not a share"},
		{`majority = "2 / 3"`, `majority = 0.67`, `such as "2/3"`},
		{`majority = "2 / 3"`, `majority = ""`, "not a share"},
		{"quorum = 100", "quorum = 0", "neither a number"},
		{"quorum = 100", "quorum = -5", "neither a number"},
		{"quorum = 100", "quorum = 0.1", "without a point"},
		{"quorum = 100", `quorum = "110%"`, "neither a number"},
	} {
		before, after, _ := strings.Cut(federation, c.from)
		_, err := parseDraft("e.toml", []byte(before+c.to+after))
		first, _, _ := strings.Cut(fmt.Sprint(err), "\n")
		if line := 1 + strings.Count(before+c.to, "\n"); !strings.HasPrefix(first, fmt.Sprintf("e.toml, line %d: ", line)) || !strings.Contains(first, c.want) {
			t.Errorf("%s:\n got %v\nwant line %d and %q", c.to, err, line, c.want)
		}
	}
}

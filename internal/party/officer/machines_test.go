package officer

import (
	"regexp"
	"strconv"
	"strings"
	"testing"

	"hustings/internal/protocol/election"
)

// A real replica kept 957 bytes for each ballot of one element and seven mixers, and 64 for each member.
// The preview must ask for that much, and not for twice as much.
func TestPreviewSizesMachines(t *testing.T) {
	d, err := parseDraft("example", []byte(example(t, "consumer-co-operative")))
	if err != nil {
		t.Fatal(err)
	}
	m := d.Manifest
	m.MemberLimit = 60_000_000
	m.Registrars = make([]election.Card, 2)
	m.Mixers = make([]election.Card, 7)
	var preview strings.Builder
	err = Preview{Manifest: m, Zone: d.Zone, Brief: true}.Write(&preview)
	if err != nil {
		t.Fatal(err)
	}
	lines := regexp.MustCompile(`each replica .* (\d+) GiB of disk`).FindAllStringSubmatch(preview.String(), -1)
	if len(lines) != 2 {
		t.Fatalf("want a replica's needs at two turnouts:\n%s", &preview)
	}
	for i, ballots := range []int{m.MemberLimit, m.MemberLimit / 4} {
		kept := (ballots*957 + m.MemberLimit*64) >> 30
		asked, err := strconv.Atoi(lines[i][1])
		if err != nil || asked <= kept || asked > 2*kept {
			t.Errorf("%d ballots take %d GiB, and the preview says %q", ballots, kept, lines[i][0])
		}
	}
}

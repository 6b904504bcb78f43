package officer

import (
	"strings"
	"testing"
	"time"
)

func TestTheTimeLimitsAreReadAndPreviewed(t *testing.T) {
	read := func(endBy, papersBy string) (*Draft, error) {
		return parseDraft("election.toml", []byte(`version = 5
title = "Harbour"
opens = "2030-05-01 09:00 UTC"
closes = "2030-05-02 09:00 UTC"
`+endBy+`
[paper]
return_address = "1 Quay"
`+papersBy+`
[[contest]]
id = "merger"
rule = "motion"
title = "Merger"
`))
	}
	for _, c := range [][4]string{
		{"", "", "open for 14 days past", "within 14 days of the close"},
		{`end_by = "36h"`, `papers_by = "21d"`, "open for 1 day 12 hours past", "within 21 days of the close"},
	} {
		d, err := read(c[0], c[1])
		if err != nil {
			t.Fatal(err)
		}
		var out strings.Builder
		err = Preview{Manifest: d.Manifest, Zone: time.UTC}.Write(&out)
		if err != nil || !strings.Contains(out.String(), c[2]) || !strings.Contains(out.String(), c[3]) {
			t.Errorf("%v: the preview lacks %q or %q:\n%s", err, c[2], c[3], &out)
		}
	}
	for _, bad := range []string{"0d", "-1d", "366d", "d", "1.5d", "14 days", "99999999999999d"} {
		if _, err := read("", `papers_by = "`+bad+`"`); err == nil || !strings.Contains(err.Error(), "from a second to a year") {
			t.Errorf("%s gives %v", bad, err)
		}
	}
}

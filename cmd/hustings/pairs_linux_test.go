package main

import (
	"fmt"
	"path/filepath"
	"testing"
)

// unpackPairs returns a poll of version 3 that was killed in the middle of a pair. testdata/released/make-pairs.sh says how.
func unpackPairs(t *testing.T) release {
	t.Parallel()
	w := newWorld(t, "poll")
	archive, err := filepath.Abs("testdata/released/pairs.tar.gz")
	w.check(err)
	w.run("", "tar --no-same-owner -xzf '"+archive+"'")
	return release{w, 3}
}

func TestReleasedPollWithAPairAndAHalfFinishes(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]string{
		"as it was": "true",
		"when both partners have lost the list between them": "rm -r mixer-4/data mixer-5/data",
		"when both partners have only their keys":            "rm -r mixer-[45]/data && find mixer-[45]/keys -type f ! -name party.key -delete",
	} {
		t.Run(name, func(t *testing.T) {
			w := unpackPairs(t)
			w.run("mixing", harm)
			p := w.resume("mixing", "mixer-1", "mixer-3", "mixer-4", "mixer-5")
			partner := p.start("poll", "hustings mixer --keys mixer-2/keys --data mixer-2/data 2>>log &")
			p.run("poll", fmt.Sprintf("hustings results --follow %s && hustings export %[1]s record", p.board))
			p.contains(p.run("poll", "hustings verify record"), "Elected: Ada; Cy", "Verified: every claim, ballot and shuffle")
			p.contains(p.run("poll", "hustings verify record --json"), `"links_checked":5`)
			p.check(partner.stop())
			p.run("poll", "hustings mixer erase --yes --keys mixer-2/keys --data mixer-2/data")
		})
	}
}

package many

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"hustings/audit"
	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/standing/groupapi"
)

// buildPrograms returns the path of hustings, which has hustings-lab beside it.
func buildPrograms(t *testing.T) string {
	programs := t.TempDir()
	if output, err := exec.Command("go", "build", "-o", programs, "hustings/cmd/hustings", "hustings/cmd/hustings-lab").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return filepath.Join(programs, "hustings")
}

// Each call must give one true result, though servers are killed, wiped and cut off while the elections overlap.
func TestOverlappingElectionsOutlastFaults(t *testing.T) {
	w, err := workload.Parse([]byte(`{"seed": 1, "members": 60, "behaviour": {"second_ballot": 0.2, "blank": 0.1},
		"elections": [{"count": 2, "members": [20, 50], "turnout": 0.5, "opens_seconds": [0, 1], "closes_seconds": [28, 28], "contests": [{"id": "m", "rule": "motion"}]}],
		"faults": [{"at": "voting+1.5s", "do": "kill", "node": "board:1"}, {"at": "voting+10s", "do": "wipe", "node": "mixer:2"},
			{"at": "voting+14s", "do": "isolate", "node": "intake:1", "for_seconds": 1}]}`))
	if err != nil {
		t.Fatal(err)
	}
	o := rehearsal.Options{Program: buildPrograms(t), Dir: t.TempDir(), Logf: t.Logf}
	counts := workload.Counts{election.Board: 1, election.Issuer: 1, election.Intake: 2, election.Mixer: 2}
	// On a busy machine, the officer extends a poll that is slow to open. It still closes by the clock.
	r, err := rehearse(t.Context(), w, counts, rehearsal.Settings{Suite: election.TestSmall, Registrars: 2, NewDevices: 0.2}, o, func(c *coordinator) agenda {
		return newPolls(c, 15*time.Second)
	})
	if err != nil {
		t.Fatal(err)
	}
	if !r.OK || len(r.Elections) != 2 || r.Saved == 0 || r.Counted != r.Saved || r.WithoutReceipt != 0 {
		t.Fatalf("%d saved, %d counted and %d without a receipt, with these violations:\n%s", r.Saved, r.Counted, r.WithoutReceipt, strings.Join(r.Violations, "\n"))
	}

	first, second := r.Elections[0].Name, r.Elections[1].Name
	for words, script := range map[string]string{
		"check A2 failed":          "rm -r " + first + "/record; cp -r " + second + "/record " + first,
		"the folder must be named": "cp " + second + "/call.json " + first,
		"rule H12":                 "sed -i 's/\"accepted\"/\"waiting\"/' " + first + "/call.json",
		"rule H2":                  "sed -i 's/\"serial\":1/\"serial\":2/' " + first + "/call.json",
		"rule H1":                  "sed -i 's/\"max_elections\": 2/\"max_elections\": 3/' charter.json",
		"hold only call.json":      "touch " + first + "/index.html",
	} {
		spoil := exec.Command("sh", "-ec", script)
		spoil.Dir = filepath.Join(t.TempDir(), "archive")
		if err := os.CopyFS(spoil.Dir, os.DirFS(filepath.Join(o.Dir, rehearsal.RecordFolder))); err != nil || spoil.Run() != nil {
			t.Fatalf("%s: %v", script, err)
		}
		verify := func(dir string, o audit.Options) (*audit.Report, error) { return audit.Verify(t.Context(), dir, o) }
		if report, err := groupapi.VerifyArchive(spoil.Dir, audit.Options{AllowInsecure: true}, verify); report.OK || !strings.Contains(report.Error, words) {
			t.Errorf("after %s: want %q, got %v", script, words, err)
		}
	}
}

func TestAMeetingWithClassesIsRehearsed(t *testing.T) {
	w, err := workload.Parse([]byte(`{"seed": 1, "members": 60, "arrivals": [{"seconds": 0.5, "per_second": 100}],
		"classes": [{"id": "full", "share": 0.6, "weight": 3}, {"id": "youth", "share": 0.4}],
		"behaviour": {"retry_same": 0.2, "second_ballot": 0.2, "second_credential": 0.2, "ineligible": 0.1, "forged_credential": 0.1, "blank": 0.1},
		"faults": [{"at": "round:1+0s", "do": "kill", "node": "board:leader"}, {"at": "round:1:close+0s", "do": "kill", "node": "mixer:2"}],
		"rounds": [{"at_seconds": 1, "open_seconds": 1, "turnout": 0.8, "contests": [{"id": "m", "rule": "motion"}]},
			{"open_seconds": 1, "turnout": 1, "contests": [{"id": "n", "rule": "scottish-stv", "seats": 1, "candidates": 3, "classes": ["youth"]}]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	o := rehearsal.Options{Program: buildPrograms(t), Dir: t.TempDir(), Logf: t.Logf}
	counts := workload.Counts{election.Board: 1, election.Issuer: 1, election.Intake: 1, election.Mixer: 2}
	r, err := rehearse(t.Context(), w, counts, rehearsal.Settings{Suite: election.TestSmall, Registrars: 2, NewDevices: 0.2}, o, func(c *coordinator) agenda {
		m := newMeeting(c)
		m.patient = true
		return m
	})
	if err != nil {
		t.Fatal(err)
	}
	if !r.OK || len(r.Rounds) != 2 || r.Counted != r.Rounds[0].Saved+r.Rounds[1].Saved {
		t.Fatalf("%d counted, in %+v, with these violations:\n%s", r.Counted, r.Rounds, strings.Join(r.Violations, "\n"))
	}
	if all, youth := r.Rounds[0], r.Rounds[1]; all.Present != 50 || youth.Present >= 25 || youth.Saved == 0 || youth.PutToShown == 0 || youth.MemoryMiB[election.Mixer] == 0 {
		t.Errorf("the rounds are %+v", r.Rounds)
	}
}

// One mixer cheats at a stage, and the other at a time that is unknown when the meeting begins.
func TestEachCheatAtAMeetingIsNamed(t *testing.T) {
	w, err := workload.Parse([]byte(`{"seed": 1, "members": 20, "arrivals": [{"seconds": 0.1, "per_second": 200}],
		"faults": [{"at": "shuffle:50%", "do": "cheat", "node": "mixer:1"}, {"at": "round:2+0s", "do": "cheat", "node": "mixer:2"}],
		"rounds": [{"at_seconds": 0.1, "open_seconds": 1, "turnout": 1, "contests": [{"id": "m", "rule": "motion"}]},
			{"at_seconds": 3, "open_seconds": 1, "turnout": 1, "contests": [{"id": "n", "rule": "motion"}]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	o := rehearsal.Options{Program: buildPrograms(t), Dir: t.TempDir(), Logf: t.Logf}
	counts := workload.Counts{election.Board: 1, election.Issuer: 1, election.Intake: 1, election.Mixer: 2}
	r, err := rehearse(t.Context(), w, counts, rehearsal.Settings{Suite: election.TestSmall, Registrars: 1}, o, func(c *coordinator) agenda {
		m := newMeeting(c)
		m.patient = true
		return m
	})
	if err != nil {
		t.Fatal(err)
	}
	if !r.OK || r.Counted != 40 || len(r.Rejected) < 2 {
		t.Fatalf("%d counted and %q rejected, with these violations:\n%s", r.Counted, r.Rejected, strings.Join(r.Violations, "\n"))
	}
}

func TestBadWorkloadsOfElectionsAreRefused(t *testing.T) {
	const good = `{"members": 60, "faults": [{"at": "voting+2s", "do": "destroy", "node": "board:1"}],
		"elections": [{"count": 2, "members": [20, 50], "turnout": 0.5, "opens_seconds": [0, 1], "closes_seconds": [28, 28], "contests": [{"id": "m", "rule": "motion"}]}]}`
	for _, c := range [][3]string{
		{"", "", ""},
		{"[20, 50]", "[50, 20]", "elections[0].members[1]"},
		{"[20, 50]", "[20]", "must each be a range"},
		{"0.5", "1.5", "elections[0].turnout"},
		{`"motion"`, `"lottery"`, "elections[0].contests"},
		{`"members": 60`, `"members": 60, "arrivals": [{"seconds": 1}]`, "no contests, arrivals"},
		{"voting+2s", "close+2s", "with elections, a fault is at"},
		{"voting+2s", "voting+1s", "needs every group"},
	} {
		if _, err := workload.Parse([]byte(strings.Replace(good, c[0], c[1], 1))); (err == nil) != (c[2] == "") || err != nil && !strings.Contains(err.Error(), c[2]) {
			t.Errorf("with %s: want %q, got %v", c[1], c[2], err)
		}
	}
}

package workload

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

const example = `{"name": "example", "seed": 7, "members": 20000,
 "contests": [{"id": "board", "rule": "scottish-stv", "seats": 9, "candidates": 24, "zipf": 1, "mean_marks": 6},
              {"id": "merger", "rule": "motion"}],
 "arrivals": [{"seconds": 100, "per_second": 0.29}, {"seconds": 10, "per_second": 1000}],
 "behaviour": {"abandon": 0.25, "ineligible": 0.5, "hot_voters": 5, "hot_repeats": 200},
 "faults": [{"at": "close-112s", "do": "kill", "node": "board:leader", "for_seconds": 5},
            {"at": "shuffle:50%", "do": "cheat", "node": "mixer:3"}]}`

func parseExample(t *testing.T) *Workload {
	t.Helper()
	w, err := Parse([]byte(example))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestRefusalsNameTheField(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{`"seed"`, `"sead"`, "sead"},
		{`"seed": 7`, `"seed": 1.5`, "seed"},
		{`20000`, `0`, "members"},
		{`20000`, `"many"`, "members"},
		{`20000`, `100`, "members"},
		{`"seats": 9`, `"seats": 25`, "seats"},
		{`"candidates": 24`, `"candidates": 1001`, "candidates"},
		{`"motion"`, `"plurality"`, "rule"},
		{`"zipf": 1`, `"zipf": -1`, "contests[0].zipf"},
		{`"mean_marks": 6`, `"mean_marks": 0`, "contests[0].mean_marks"},
		{`"mean_marks": 6`, `"mean_marks": 25`, "contests[0].mean_marks"},
		{`0.29`, `-1`, "arrivals[0].per_second"},
		{`"seconds": 10,`, `"seconds": 1e300,`, "arrivals[1].seconds"},
		{`0.25`, `1.01`, "behaviour.abandon"},
		{`"hot_voters": 5`, `"hot_voters": 0.5`, "hot_voters"},
		{`close-112s`, `close-112%`, "faults[0].at"},
		{`shuffle:50%`, `shuffle:101%`, "faults[1].at"},
		{`close-112s`, `proof:1%`, "faults[0].at"},
		{`"kill"`, `"cheat"`, "faults[0].do"},
		{`"kill"`, `"burn"`, "faults[0].do"},
		{`"cheat"`, `"destroy"`, "faults[1].do"},
		{`"cheat"`, `"flood"`, "faults[1].do"},
		{`"seed": 7`, `"grace_seconds": 9`, "grace_seconds"},
		{`mixer:3`, `officer:1`, "faults[1].node"},
		{`"for_seconds": 5`, `"for_seconds": -5`, "faults[0].for_seconds"},
		{`"cheat"`, `"slow", "share": 0.049`, "faults[1].share must be from 0.05 to 1, not 0.049"},
		{`"cheat"`, `"slow"`, "faults[1].share"},
		{`"cheat"`, `"narrow", "mbit_s": 10001`, "faults[1].mbit_s must be from 1 to 10000, not 10001"},
		{`"cheat"`, `"cheat", "mbit_s": 1`, "faults[1].mbit_s"},
		{`"cheat"`, `"forge"`, "faults[1].do"},
		{`"kill"`, `"withhold"`, "faults[0].do"},
		{`"for_seconds": 5`, `"age_seconds": 5`, "faults[0].age_seconds"},
		{`"mixer:3"}]}`, `"mixer:3"}]}{}`, "more text"},
	} {
		_, err := Parse([]byte(strings.Replace(example, c.old, c.new, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s: got %v, want an error about %s", c.new, err, c.want)
		}
	}
	w := parseExample(t)
	w.Faults[1].Node = "mixer:8"
	if err := w.Fits(Standard); err == nil || !strings.Contains(err.Error(), "faults[1].node") {
		t.Errorf("an eighth mixer: got %v", err)
	}
	w.Faults = nil
	for _, node := range []string{"board:1", "board:1", "issuer:1", Leader, Leader} {
		w.Faults = append(w.Faults, Fault{At: "voting+1s", Do: Destroy, Node: node})
	}
	if err := w.Fits(Standard); err == nil || !strings.Contains(err.Error(), "faults[4].do: at most 2 of the 5") {
		t.Errorf("a third replica destroyed: got %v", err)
	}
}

func TestSchedule(t *testing.T) {
	w := parseExample(t)
	arrivals := slices.Collect(w.Schedule())
	if !reflect.DeepEqual(arrivals, slices.Collect(w.Schedule())) {
		t.Fatal("one seed gave two schedules")
	}
	if len(arrivals) != 10029 || arrivals[28].At >= 100*time.Second || arrivals[29].At < 100*time.Second {
		t.Fatalf("%d voters, want 29 and then 10000", len(arrivals))
	}
	if middle := arrivals[5029].At.Seconds(); math.Abs(middle-105) > 0.2 {
		t.Errorf("half the second segment had arrived at %.2f s, want 105", middle)
	}
	intents, slots, hot := map[Intent]float64{}, map[int]bool{}, 0
	for i, a := range arrivals {
		if i > 0 && a.At < arrivals[i-1].At {
			t.Fatalf("voter %d arrives before the one ahead", i)
		}
		if a.Intent != Ineligible {
			if slots[a.Slot] || a.Slot >= w.Members {
				t.Fatalf("slot %d is taken or off the roll", a.Slot)
			}
			slots[a.Slot] = true
		}
		intents[a.Intent] += 1 / float64(len(arrivals))
		hot += a.Repeats
	}
	if math.Abs(intents[Ineligible]-0.5) > 0.02 || math.Abs(intents[Abandon]-0.125) > 0.02 || hot != 1000 {
		t.Errorf("shares %v with %d repeats; want half ineligible, an eighth abandoning, and 1000", intents, hot)
	}
	if w.LeadIn() != 2*time.Second {
		t.Errorf("lead-in %v, want 2s", w.LeadIn())
	}
}

func TestChoicesFollowTheWeights(t *testing.T) {
	w := parseExample(t)
	const n = 20000
	var marks float64
	var first [25]float64
	for i := range n {
		ranking := w.Choose(Arrival{Number: i, Intent: Vote}, 5, 3).Marks[0]
		if err := w.Contests[0].Count().CheckMarks(ranking); err != nil {
			t.Fatal(err)
		}
		marks += float64(len(ranking)) / n
		first[ranking[0]]++
	}
	if ratio := first[1] / first[3]; math.Abs(marks-6) > 0.1 || math.Abs(ratio-3) > 0.3 {
		t.Errorf("%.2f marks a voter, want 6; option 1 leads %.2f times as often as option 3, want 3", marks, ratio)
	}
}

func TestRandomWorkloadsAreValid(t *testing.T) {
	for seed := range Seed(200) {
		text, _ := json.Marshal(Random(seed))
		w, err := Parse(text)
		if err != nil || w.Fits(Standard) != nil || !reflect.DeepEqual(w, Random(seed)) {
			t.Fatalf("seed %d does not come back from its file: %v", seed, err)
		}
	}
}

func TestSharedWorkloadsLoad(t *testing.T) {
	paths, _ := filepath.Glob("../../../../shared/workloads/*.json")
	if len(paths) == 0 {
		t.Skip("no workloads beside the repository")
	}
	for _, path := range paths {
		if _, err := Load(path); err != nil {
			t.Error(err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(example))
	f.Add([]byte(parishes))
	f.Fuzz(func(t *testing.T, data []byte) {
		w, err := Parse(data)
		if err != nil {
			return
		}
		for a := range w.Schedule() {
			layout, _ := layOut(w.contestsOf(a.Class))
			if _, err := layout.Pack(w.Choose(a, 5, 3).Marks); err != nil {
				t.Fatal(err)
			}
			break
		}
	})
}

func TestAByteOrderMarkIsSkipped(t *testing.T) {
	if _, err := Parse([]byte("\ufeff" + example)); err != nil {
		t.Error(err)
	}
}

func TestAnErrorNamesOnlyTheFirstOfManyProblems(t *testing.T) {
	many := strings.Repeat(`{"seconds": -1},`, 1000) + "{}"
	_, err := Parse([]byte(`{"arrivals": [` + many + `], "faults": [` + strings.Repeat("{},", 1000) + "{}]}"))
	if err == nil || strings.Count(err.Error(), "\n") > 3*maxProblems || !strings.Contains(err.Error(), "faults[0]") {
		t.Errorf("got %.2000v", err)
	}
}

func TestPublishedWorkloads(t *testing.T) {
	paths, err := filepath.Glob("../../../docs/workloads/*.json")
	if err != nil || len(paths) == 0 {
		t.Fatalf("there are none (%v)", err)
	}
	cluster := maps.Clone(Standard)
	cluster[Front] = 10
	for _, path := range paths {
		w, err := Load(path)
		if err == nil {
			err = w.Fits(cluster)
		}
		if err != nil {
			t.Errorf("%s: %v", path, err)
		}
	}
}

// A group has its fronts and their balancer, and nothing of the ballot side.
func TestGroup(t *testing.T) {
	cluster := maps.Clone(Standard)
	maps.Copy(cluster, Counts{Front: 7, BallotFront: 3, Balancer: 8})
	destroy := func(node string) Fault { return Fault{At: "voting+1s", Do: Destroy, Node: node} }
	if got, want := fmt.Sprint(cluster.Victims(destroy("group:2"))), "[board:2 issuer:2 mixer:2 front:2 front:7 balancer:2]"; got != want {
		t.Errorf("it has %s, want %s", got, want)
	}
	w := Workload{Faults: []Fault{destroy("group:1"), destroy("board:1"), destroy("issuer:2")}}
	if err := w.Fits(cluster); err != nil {
		t.Error(err)
	}
	w.Faults = append(w.Faults, destroy("group:3"))
	if err := w.Fits(cluster); err == nil || !strings.Contains(err.Error(), "at most 2 of the 5 issuer") {
		t.Errorf("a third issuer is destroyed: %v", err)
	}
}

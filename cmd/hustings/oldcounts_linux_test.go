package main

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"reflect"
	"testing"

	"hustings/internal/protocol/count"
)

// testdata/released/make-counts.sh says what the record holds.
func TestARecordOfVersion5KeepsItsCounts(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	archive, err := filepath.Abs("testdata/released/counts5.tar.gz")
	w.check(err)
	w.run("", "tar --no-same-owner -xzf '"+archive+"'")
	var then struct {
		Election string
		Result   count.Result
	}
	w.check(json.Unmarshal([]byte(w.read("record.json")), &then))
	w.run("", "hustings results record --out results --election "+then.Election)
	for i, signed := range then.Result.Contests {
		if !signed.Rule.Ranked() {
			continue
		}
		w.run("", fmt.Sprintf("hustings count results/contest-%d.blt --rule %s --seed %x --json >again.json", i+1, signed.Rule, signed.Seed[:]))
		var again struct {
			Stages    []count.Stage
			Undecided int
		}
		w.check(json.Unmarshal([]byte(w.read("again.json")), &again))
		if !reflect.DeepEqual(again.Stages, signed.Stages) || again.Undecided != signed.Undecided {
			t.Errorf("%s: its BLT file gives %+v, and not %+v", signed.ID, again, signed)
		}
	}
	w.contains(w.run("", "hustings recount record vacancy --without 1"), "Now sitting: nobody")
	refusal, _ := w.try("", "hustings recount record held --without 2")
	w.contains(refusal, "--tie-won-by")
	w.contains(w.run("", "hustings recount record held --without 2 --tie-won-by 1,4,4"), "Now sitting: Ann; Cy")
	w.contains(w.run("", "hustings recount record held --tie-won-by 1 --without vacancy:none,2 --tie-won-by held:4,4"), "Now sitting: Ann; Cy")
}

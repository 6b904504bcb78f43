package election_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"hustings/internal/crypto/vectortest"
	"hustings/internal/protocol/count"
	"hustings/internal/protocol/election"
	"hustings/internal/testkit/electiontest"
)

// drawSheeted gives a manifest more than 16 classes, with random weights, electorates, links and translations.
func drawSheeted(m *election.Manifest, random *rand.Rand) {
	shared := m.Contests
	constituencies(m, 17+random.IntN(20))
	m.Translations = map[string]map[string]string{"es": {m.Title: "Elección", "2024": `"dos" \ mil`}, "cy": {"c3": "Tri"}}
	for i := range m.ClassList {
		m.ClassList[i].Weight = 1 + random.IntN(2)
	}
	for i := range m.Contests {
		c := &m.Contests[i]
		c.Title = fmt.Sprint(2000 + i)
		m.Translations["cy"][c.Title] = fmt.Sprint("Rhif ", i)
		if i > 0 && random.IntN(4) == 0 {
			c.WithoutWinnersOf = []string{m.Contests[random.IntN(i)].ID}
		}
	}
	for _, c := range shared {
		for _, class := range m.ClassList {
			if random.IntN(2) == 0 {
				c.Classes = append(c.Classes, class.ID)
			}
		}
		m.Contests = append(m.Contests, c)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestASheetGivesItsClassAsTheManifestDoesAndNoOtherPasses(t *testing.T) {
	base, random := electiontest.New(t, electiontest.Config{}).Manifest, rand.New(rand.NewPCG(3, 3))
	for range 50 {
		m := base
		m.Contests = slices.Clone(base.Contests)
		drawSheeted(&m, random)
		whole := must(election.New(m))
		head, index := must(election.LoadHead(whole.Head, true)), random.IntN(len(whole.Classes))
		sheet, other := whole.Sheet(index), whole.Sheet((index+1)%len(whole.Classes))
		device := must(head.WithSheet(index, sheet))
		if device.ID != whole.ID || !head.LacksSheet(index) {
			t.Fatal("the head is of another election, or a sheet has changed it")
		}
		checkSameBallot(t, whole, device, index)

		lines, others := bytes.Split(sheet, []byte("\n")), bytes.Split(other, []byte("\n"))
		flipped := slices.Clone(sheet)
		flipped[len(lines[0])+random.IntN(len(sheet)-len(lines[0]))] ^= 1
		for name, wrong := range map[string][]byte{
			"another class's":         other,
			"a flipped bit":           flipped,
			"a contest left out":      bytes.Join(lines[:len(lines)-1], []byte("\n")),
			"another class's contest": slices.Concat(sheet, []byte("\n"), others[2]),
			"a path alone":            lines[0],
		} {
			if _, err := head.WithSheet(index, wrong); err == nil {
				t.Fatalf("a sheet is taken with %s", name)
			}
		}
		m.Translations["es"]["on no sheet"] = "en ninguna"
		if must(election.New(m)).ID == whole.ID {
			t.Fatal("the identity does not cover the whole manifest")
		}
	}
}

func checkSameBallot(t *testing.T, whole, device *election.Election, index int) {
	want, got := whole.Classes[index], device.Classes[index]
	marks := make(count.Marks, len(whole.Contests))
	for _, i := range want.Contests {
		marks[i] = []int{1 + i%3}
		for _, language := range []string{"", "es", "cy"} {
			a, b := whole.Wording(nil, language), device.Wording(nil, language)
			a.Contests[i].Classes = nil
			if a.Title != b.Title || !reflect.DeepEqual(a.Contests[i], b.Contests[i]) ||
				!slices.Equal(a.Contests[i].OwnRules(a.Contests, a.Older), b.Contests[i].OwnRules(b.Contests, b.Older)) {
				t.Fatalf("contest %d reads differently in %q", i, language)
			}
		}
	}
	sameBox := func(a, b *election.Box) bool { return a.Index == b.Index }
	if !slices.Equal(must(want.Pack(marks)), must(got.Pack(marks))) || !slices.EqualFunc(want.Boxes, got.Boxes, sameBox) || want.Weight != got.Weight {
		t.Fatalf("class %d has another ballot", index)
	}
}

func sheetedPoll(t testing.TB) *electiontest.Poll {
	return electiontest.New(t, electiontest.Config{Suite: election.Production, Edit: func(m *election.Manifest) { drawSheeted(m, rand.New(rand.NewPCG(1, 1))) }})
}

func TestSheetVectors(t *testing.T) {
	const name = "v7/sheets.json"
	p := sheetedPoll(t).Election
	if flag.Lookup("update").Value.String() != "true" {
		_, p = readVectors(t, name)
	}
	vectortest.Pin(t, vectorsDir+name, map[string]any{
		"about":    "A manifest, its head and its identity, and the sheets of its first four classes. The bad sheets are offered for the first.",
		"manifest": string(p.Bytes), "head": string(p.Head), "election": p.ID,
		"sheets": []string{string(p.Sheet(0)), string(p.Sheet(1)), string(p.Sheet(2)), string(p.Sheet(3))},
		"bad_sheets": map[string]string{
			"C12 another class's":    string(p.Sheet(1)),
			"C12 another name":       strings.Replace(string(p.Sheet(0)), "Candidate 1", "Candidate 9", 1),
			"C12 a contest left out": string(p.Sheet(0)[:bytes.LastIndexByte(p.Sheet(0), '\n')]),
		},
	})
}

func FuzzHeadAndSheet(f *testing.F) {
	p := sheetedPoll(f)
	f.Add(p.Head, p.Sheet(0))
	f.Fuzz(func(t *testing.T, head, sheet []byte) {
		e, err := election.LoadHead(head, true)
		if err != nil || !e.IsPartial() {
			return
		}
		if _, err := e.WithSheet(0, sheet); err == nil && e.ID == p.ID && !bytes.HasSuffix(sheet, bytes.SplitN(p.Sheet(0), []byte("\n"), 2)[1]) {
			t.Error("another sheet is taken")
		}
	})
}

package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"hustings/internal/party/registrar/members"
)

// The database has the index of the fourth release at first.
func TestSearch(t *testing.T) {
	d := must(openBeside(migrated(released(t, 4, 20, "Ann Lee"))))
	defer d.Close()
	var rows []members.Row
	for _, m := range []members.Member{
		{ID: "000417", Name: "Siobhán O’Brien", Address: "1 Quay St\nLS1 1AA"},
		{ID: "M-0058", Name: "Jo Smith-Weiß", Email: "jo.smith@example.net", Address: "EH66QQ"},
		{ID: "x9", Name: "王小明"},
		{ID: "x10", Name: "Al Smi"},
	} {
		rows = append(rows, m.Row())
	}
	if err := errors.Join(d.Write(Change{First: 20, Added: InSlots(20, rows...)}), d.Index(func() {}), d.Index(func() { t.Error("the index is made twice") })); err != nil {
		t.Fatal(err)
	}
	for text, want := range map[string][]string{
		"417": {"000417"}, "0417": {"000417"}, "41": nil, "58": {"M-0058"}, "m0058": {"M-0058"},
		"obrien": {"000417"}, "O'Brien": {"000417"}, "brien SIOBHAN": {"000417"}, "weiss": {"M-0058"},
		"Smi": {"x10", "M-0058"}, "jo smi": {"M-0058"}, "Jo.Smith@example.net": {"M-0058"}, "jo.smith@example.org": nil,
		"LS11AA": {"000417"}, "ls1 1aa": {"000417"}, "EH6 6QQ": {"M-0058"},
		"王": {"x9"}, "小明": {"x9"}, "王大": nil,
	} {
		var got []string
		for _, e := range must(d.Search(text, 20)) {
			got = append(got, e.ID())
		}
		if !slices.Equal(got, want) {
			t.Errorf("%q finds %v", text, got)
		}
	}
}

// The index is begun by one process and finished by another, and members change before, between and after. Each search must give what reading everyone would.
func TestSearchFindsEveryone(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	uneven := rand.NewZipf(random, 1.1, 4, 200)
	word := func() string { return fmt.Sprintf("name%02x", uneven.Uint64()) }
	anyone := func(slot int) members.Row {
		return members.Member{ID: fmt.Sprint(slot), Name: word() + " " + word(), Email: word() + "@" + word() + ".org"}.Row()
	}
	rows := make([]members.Row, 21_000)
	for slot := range rows {
		rows[slot] = anyone(slot)
	}
	path := filepath.Join(t.TempDir(), "members.db")
	errCreate := Create(path, "owner", journalBeside(path), Change{Added: InSlots(0, rows...)})
	stopped, d := must(openBeside(path)), must(openBeside(path))
	defer d.Close()
	change := func(n int) error {
		var c Change
		for range n {
			slot := random.IntN(len(rows))
			rows[slot] = anyone(slot)
			c.Updated = append(c.Updated, rows[slot])
		}
		return d.Write(c)
	}
	err := errors.Join(errCreate,
		stopped.transact(func(c *sqlite3.Conn) error { return c.Exec(indexSchema) }), stopped.addSegment(1), stopped.Close(),
		change(500), d.Index(func() {}), change(500), d.CatchUp(), change(mostUnindexed))
	if err != nil {
		t.Fatal(err)
	}
	want := func(text string, found []Entry, fits func(members.Member) bool) {
		t.Helper()
		var wanted []Entry
		for slot, row := range rows {
			if fits(row.Member()) {
				wanted = append(wanted, Entry{slot, row})
			}
		}
		slices.SortFunc(found, func(a, b Entry) int { return a.Slot - b.Slot })
		if !slices.Equal(found, wanted) {
			t.Errorf("%q finds %d members, and %d fit", text, len(found), len(wanted))
		}
	}
	for range 100 {
		words := []string{word(), word(), word()}[random.IntN(2):]
		text := strings.Join(words, " ")
		want(text, must(d.Search(text, len(rows))), func(m members.Member) bool {
			return !slices.ContainsFunc(words, func(w string) bool { return !strings.Contains(m.Name, w) && !strings.Contains(m.Email, w) })
		})
		address := words[0] + "@" + words[1] + ".org"
		want(address, must(d.WithEmail(strings.ToUpper(address), len(rows))), func(m members.Member) bool { return m.Email == address })
	}
}

package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"hustings/internal/party/registrar/members"
)

// generatedRoll returns members whose names, streets, towns and domains are in Zipf's proportions.
func generatedRoll(size int) []members.Row {
	random := rand.New(rand.NewPCG(3, 4))
	drawing := func(kind string, count uint64, commonest ...string) func() string {
		uneven := rand.NewZipf(random, 1.05, 1, count-1)
		return func() string {
			rank := uneven.Uint64()
			if rank < uint64(len(commonest)) {
				return commonest[rank]
			}
			return fmt.Sprintf("%x%s", rank, kind)
		}
	}
	given := drawing("ann", 5000, "john", "mary")
	family := drawing("son", 200_000, "smith", "jones")
	street := drawing("lea", 50_000, "high")
	way := drawing("way", 8, "road", "street", "lane", "avenue")
	town := drawing("ton", 2000, "london", "leeds")
	domain := drawing("net", 1000, "mail")
	rows := make([]members.Row, size)
	for slot := range rows {
		first := given()
		last := family()
		rows[slot] = members.Member{
			ID: fmt.Sprint(slot), Name: first + " " + last,
			Email:   fmt.Sprintf("%s.%s%d@%s.org", first, last, random.IntN(10_000), domain()),
			Address: fmt.Sprintf("%d %s %s\n%s", 1+random.IntN(200), street(), way(), town()),
		}.Row()
	}
	return rows
}

// The costly searches are for common words that nobody has together, since they go through every segment. This needs 1 GB of disk.
func BenchmarkSearch(b *testing.B) {
	rows := generatedRoll(6_000_000)
	path := filepath.Join(b.TempDir(), "members.db")
	errCreate := Create(path, "owner", journalBeside(path), Change{Added: InSlots(0, rows...)})
	d := must(openBeside(path))
	defer d.Close()
	one := rows[len(rows)/2].Member()
	began := time.Now()
	err := errors.Join(errCreate, d.Index(func() {}))
	if err != nil {
		b.Fatal(err)
	}
	b.Logf("the index took %v, and the database has %d MB", time.Since(began), must(os.Stat(path)).Size()/1e6)
	for _, text := range []string{"road street", "lane avenue", "london leeds", "4ton 5ton", "fton 10ton", "john mary", "john smith road street", "john smith", one.ID, one.Email, one.Address} {
		b.Run(text, func(b *testing.B) {
			for b.Loop() {
				must(d.Search(text, 21))
			}
		})
	}
}

package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"hustings/internal/party/registrar/members"
)

// Search returns up to limit members whose id, name and addresses have each of a text's words, whatever their case, accents,
// punctuation and leading zeros. Before those come any whose email address is the text, and after them those whose names only begin so.
func (d *DB) Search(text string, limit int) ([]Entry, error) {
	open, ok := queryFor(text, true)
	if !ok {
		return nil, nil
	}
	whole, _ := queryFor(text, false)
	var exact []Entry
	found, err := d.search(open, limit)
	if err == nil && strings.Contains(text, "@") {
		exact, err = d.WithEmail(strings.TrimSpace(text), limit)
	}
	// The costly searches are those that find few. The wider one has then found all that the other would.
	better := slices.DeleteFunc(slices.Clone(found), func(e Entry) bool { return !whole.matches(appendTerms(nil, e.Row)) })
	if err == nil && len(found) == limit && len(better) < limit {
		better, err = d.search(whole, limit)
	}
	if err != nil {
		return nil, err
	}
	var ranked []Entry
	for _, e := range slices.Concat(exact, better, found) {
		if len(ranked) < limit && !slices.Contains(ranked, e) {
			ranked = append(ranked, e)
		}
	}
	return ranked, nil
}

// WithEmail returns up to limit members who have an email address. It needs Index, and its time does not depend on the address.
func (d *DB) WithEmail(address string, limit int) ([]Entry, error) {
	found, err := d.search(query{term: emailTerm(address)}, limit)
	// Anyone can make an address with another's term.
	return slices.DeleteFunc(found, func(e Entry) bool { return !members.SameEmail(e.Member().Email, address) }), err
}

// A finding is the answer to a search so far.
type finding struct {
	query query
	found []Entry
	limit int
	terms []term
}

// offer takes a member who matches the query. It returns errFull once there are enough.
func (f *finding) offer(e Entry) error {
	f.terms = appendTerms(f.terms[:0], e.Row)
	if f.query.matches(f.terms) && !slices.Contains(f.found, e) {
		f.found = append(f.found, e)
	}
	if len(f.found) >= f.limit {
		return errFull
	}
	return nil
}

func (d *DB) search(q query, limit int) ([]Entry, error) {
	if err := d.UpdateIndex(); err != nil {
		return nil, err
	}
	// These are read before the segments, to which another process may be moving them.
	var changed []Entry
	err := d.eachUnindexed(afterAll, func(u unindexed) error {
		changed = append(changed, u.Entry)
		return nil
	})
	f := &finding{query: q, limit: limit}
	for i := 0; i < len(changed) && err == nil; i++ {
		err = f.offer(changed[i])
	}
	if err == nil {
		err = d.connected(f.searchSegments)
	}
	if err != nil && !errors.Is(err, errFull) {
		return nil, err
	}
	return f.found, nil
}

func (f *finding) searchSegments(c *sqlite3.Conn) (err error) {
	segments, _, errCount := number(c, countSegments)
	blocks, _, errBlocks := c.Prepare(blockQuery)
	keys, _, errKeys := c.Prepare("SELECT substr(keys, 8 * ? + 1, 8) FROM indexed WHERE segment = ? AND first = ?")
	rows, _, errRows := c.Prepare("SELECT key, slot, row, sum FROM members WHERE key = ?")
	defer func() { err = cmp.Or(err, blocks.Close(), keys.Close(), rows.Close()) }()
	if err := cmp.Or(errCount, errBlocks, errKeys, errRows); err != nil {
		return err
	}
	offerRow := func(row *sqlite3.Stmt) error {
		e, err := entryAt(row)
		if err != nil {
			return err
		}
		return f.offer(e)
	}
	offerKey := func(row *sqlite3.Stmt) error {
		key := row.ColumnRawBlob(0)
		if len(key) != 8 {
			return errSum
		}
		return eachRow(rows, []int64{int64(binary.BigEndian.Uint64(key))}, offerRow)
	}
	r := &segmentReader{blocks: blocks}
	candidates := r.seeker(f.query)
	for segment := range segments {
		r.segment = segment
		candidates.restart()
		for n := range numbersOf(candidates) {
			place := n % keysPerBlock
			if err := eachRow(keys, []int64{int64(place), segment, int64(n - place)}, offerKey); err != nil {
				return err
			}
		}
		if r.err != nil {
			return r.err
		}
	}
	return nil
}

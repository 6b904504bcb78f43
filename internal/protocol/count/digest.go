package count

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"slices"
)

// Digest is the hash that the replicas sign. From version 2 on, it covers the whole of
// the result's JSON, so that nothing which a page shows is unsigned.
func (r *Result) Digest() [sha256.Size]byte {
	if r.Version < 2 {
		return r.digestOfVersion1()
	}
	if r.Version >= FormInParts {
		return r.digestOfParts()
	}
	text, _ := r.MarshalJSON() // Every field can be marshalled.
	h := sha256.New()
	h.Write([]byte("hustings/v2/result"))
	h.Write(text)
	return [sha256.Size]byte(h.Sum(nil))
}

// MarshalJSON implements json.Marshaler. It writes the fields of the result's version.
func (r *Result) MarshalJSON() ([]byte, error) {
	type fields Result // This type has no MarshalJSON, so the encoder does not come back here.
	if r.Version < 2 {
		r = r.asVersion1()
	}
	return stringify((*fields)(r))
}

// stringify writes a value exactly as JavaScript's JSON.stringify would.
func stringify(value any) ([]byte, error) {
	var out bytes.Buffer
	encoder := json.NewEncoder(&out)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return bytes.TrimSuffix(out.Bytes(), []byte("\n")), err
}

// asVersion1 returns a copy without the fields that version 2 added.
func (r *Result) asVersion1() *Result {
	old := &Result{Ballots: r.Ballots, Blank: r.Blank, Spoiled: r.Spoiled}
	for _, c := range r.Contests {
		stages := slices.Clone(c.Stages)
		for i := range stages {
			stages[i].Tied = nil
			stages[i].TieBrokenAt = 0
		}
		old.Contests = append(old.Contests, ContestResult{
			ID: c.ID, Rule: c.Rule, Valid: c.Valid, Blank: c.Blank, Winners: c.Winners, Quota: c.Quota, Stages: stages, Seed: c.Seed,
		})
	}
	return old
}

// digestOfVersion1 covers the numbers of ballots, the winners, and every total at every stage.
func (r *Result) digestOfVersion1() [sha256.Size]byte {
	h := sha256.New()
	buf := []byte("hustings/v1/result")
	put := func(values ...int) {
		for _, v := range values {
			buf = binary.BigEndian.AppendUint64(buf, uint64(v))
		}
	}
	put(r.Ballots, r.Blank, r.Spoiled, len(r.Contests))
	for _, c := range r.Contests {
		put(c.Valid, c.Blank, c.Quota, len(c.Winners))
		put(c.Winners...)
		put(len(c.Stages))
		for _, stage := range c.Stages {
			for _, v := range stage.Votes {
				buf = binary.BigEndian.AppendUint64(buf, uint64(v))
			}
			h.Write(buf)
			buf = buf[:0]
		}
	}
	h.Write(buf)
	return [sha256.Size]byte(h.Sum(nil))
}

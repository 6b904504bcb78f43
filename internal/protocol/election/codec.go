package election

import (
	"crypto/ed25519"
	"fmt"
)

// MaxEntrySize is the most that an entry bundle of the log can hold.
const MaxEntrySize = 1<<16 - 1

// A codec either encodes or decodes an entry. Each kind of entry lists its fields once,
// in its fields method, and that one list serves for both. Numbers are big-endian.
type codec struct {
	e        *Election
	decoding bool
	// data is what is left to decode, or what has been encoded.
	data []byte
	// problem is the first fault found in decoding.
	problem string
}

func (c *codec) fail(format string, args ...any) {
	if !c.decoding {
		panic("election: encoding an entry that " + fmt.Sprintf(format, args...))
	}
	if c.problem == "" {
		c.problem = fmt.Sprintf(format, args...)
	}
}

// take returns the next n bytes to decode, or none if there are too few.
func (c *codec) take(n int) []byte {
	if len(c.data) < n {
		c.fail("is cut short")
		return nil
	}
	b := c.data[:n:n]
	c.data = c.data[n:]
	return b
}

func (c *codec) fixed(b []byte) {
	if c.decoding {
		copy(b, c.take(len(b)))
	} else {
		c.data = append(c.data, b...)
	}
}

// bytes is a string of n bytes. Decoded, it shares the input's memory.
func (c *codec) bytes(b *[]byte, n int) {
	if c.decoding {
		*b = c.take(n)
	} else {
		c.fixed(list(c, b, n))
	}
}

// sized is a string after its two-byte length.
func (c *codec) sized(b *[]byte) {
	n := len(*b)
	number(c, &n, 2)
	c.bytes(b, n)
}

// list returns a slice of n items, for the caller to visit.
func list[T any](c *codec, items *[]T, n int) []T {
	if c.decoding {
		*items = make([]T, n)
	} else if len(*items) != n {
		c.fail("has a field of length %d, not %d", len(*items), n)
	}
	return *items
}

func number[T ~int | int64](c *codec, v *T, size int) {
	if c.decoding {
		*v = 0
		for _, b := range c.take(size) {
			*v = *v<<8 | T(b)
		}
		return
	}
	if *v < 0 || int64(*v)>>(8*size) != 0 {
		c.fail("has the number %d in %d bytes", *v, size)
	}
	for i := size - 1; i >= 0; i-- {
		c.data = append(c.data, byte(*v>>(8*i)))
	}
}

// timeSize is the length of a time.
const timeSize = 6

// flags is one byte, whose lowest bit is the first flag.
func (c *codec) flags(flags ...*bool) {
	bits := 0
	for i, flag := range flags {
		if *flag {
			bits |= 1 << i
		}
	}
	number(c, &bits, 1)
	if !c.decoding {
		return
	}
	for i, flag := range flags {
		*flag = bits>>i&1 == 1
	}
	if bits>>len(flags) != 0 {
		c.fail("has an unknown flag")
	}
}

func (c *codec) party(role Role, index *int) {
	number(c, index, 1)
	if p := (Party{role, *index}); c.decoding && *index >= len(c.e.Cards(role)) {
		c.fail("names %s, who is not in the manifest", p)
	}
}

// class encodes or decodes the index of a class. Version 1 has only one class, and
// leaves the field out.
func (c *codec) class(index *int) {
	if c.e.Rules().Classes {
		number(c, index, c.e.Rules().IndexSize)
	}
	if c.decoding && *index >= len(c.e.Classes) {
		c.fail("names class %d of %d", *index+1, len(c.e.Classes))
		*index = 0
	}
}

// voter is class for a claim or a ballot. A round may have no contest for some classes.
func (c *codec) voter(index *int) {
	c.class(index)
	if c.decoding && c.e.IsRound() && len(c.e.Classes[*index].Contests) == 0 {
		c.fail("is from a class that has no vote in this round")
	}
}

// contest encodes or decodes the index of a contest, or WholeElection, which has every bit set. The entry's own rules check it.
func (c *codec) contest(index *int) {
	size := c.e.Rules().IndexSize
	ones := 1<<(8*size) - 1
	n := *index
	if n == WholeElection {
		n = ones
	}
	number(c, &n, size)
	if c.decoding && n == ones {
		*index = WholeElection
	} else if c.decoding {
		*index = n
	}
}

// text encodes or decodes a string after its two-byte length. The entry's own rules
// check its content.
func (c *codec) text(s *string) {
	b := []byte(*s)
	c.sized(&b)
	if c.decoding {
		*s = string(b)
	}
}

// blob encodes or decodes the name of a blob. The size of a row is not stored, since
// the kind of entry fixes it.
func (c *codec) blob(b *Blob, rowSize int) { c.laidOut(b, rowSize, false) }

// ciphertexts is blob for a list of ciphertexts, whose layout the version fixes.
func (c *codec) ciphertexts(b *Blob, rowSize int) { c.laidOut(b, rowSize, c.e.Rules().ListsByColumn) }

func (c *codec) laidOut(b *Blob, rowSize int, byColumn bool) {
	if c.decoding {
		b.RowSize = rowSize
		b.ByColumn = byColumn
	} else if b.RowSize != rowSize {
		c.fail("has rows of %d bytes, not %d", b.RowSize, rowSize)
	}
	number(c, &b.Rows, 4)
	c.fixed(b.Index[:])
	if b.Chunks() > MaxIndexSize/len(b.Index) {
		c.fail("names a blob of too many chunks")
	}
}

// Encode returns an entry without signatures, which is the whole of a claim or
// a ballot. A field of the wrong size for this election is a bug, and panics.
func (e *Election) Encode(entry Entry) []byte {
	c := codec{e: e, data: append(make([]byte, 0, 256), byte(entry.Kind()))}
	entry.fields(&c)
	return c.data
}

// Parse decodes an entry, and checks no signature or proof. The entry shares
// raw's memory. The error is a *Refusal.
func (e *Election) Parse(raw []byte) (Entry, error) {
	entry, _, refusal := e.parse(raw)
	if refusal != nil {
		return nil, refusal
	}
	return entry, nil
}

// parse also returns the signatures that end the entry.
func (e *Election) parse(raw []byte) (Entry, []byte, *Refusal) {
	switch {
	case len(raw) > MaxEntrySize:
		return nil, nil, refuse(TooLarge, "an entry has at most %d bytes", MaxEntrySize)
	case len(raw) == 0:
		return nil, nil, refuse(Malformed, "the entry is empty")
	case e.IsMeeting() && !e.Has(Kind(raw[0])):
		return nil, nil, refuse(Malformed, "a meeting takes no %s entry: once it is called, only a member's code can change", Kind(raw[0]))
	case !e.Has(Kind(raw[0])):
		return nil, nil, refuse(Malformed, "there is no entry of %s", Kind(raw[0]))
	}
	entry := kinds[raw[0]].create()
	c := codec{e: e, decoding: true, data: raw[1:]}
	entry.fields(&c)
	signatures := c.data
	switch kind := entry.Kind(); {
	case kind.Author() == "":
	case kind.Joint():
		c.take(Majority(len(e.Replicas)) * endorsementSize)
	default:
		c.take(ed25519.SignatureSize)
	}
	if len(c.data) > 0 {
		c.fail("is too long")
	}
	if c.problem != "" {
		return nil, nil, refuse(Malformed, "the %s entry %s", entry.Kind(), c.problem)
	}
	return entry, signatures, nil
}

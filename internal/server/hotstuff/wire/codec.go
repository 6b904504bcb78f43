// Package wire gives the bytes of what the board's members send one another, and of what they sync.
//
// Every value has one encoding, and every list and number has a bound, which is checked before anything is allocated.
// A number is an unsigned varint in its shortest form. A list or a string follows its length. A flag is one byte, 0 or 1.
// Each structure lists its fields once, in a function that both writes and reads them.
package wire

import (
	"encoding/binary"
	"errors"

	"golang.org/x/mod/sumdb/tlog"

	"hustings/internal/server/hotstuff/core"
)

// maxNumber keeps views, counts and sizes far from overflowing.
const maxNumber = 1 << 60

// ErrMalformed is returned for bytes that are not the one encoding of a value.
var ErrMalformed = errors.New("the message is malformed")

// A codec appends fields to data, or reads them from it. It never changes a value that it writes.
type codec struct {
	data    []byte
	reading bool
	bad     bool
	recent  *recent
	// replicas is the size of the board. The bounds are the same for all sizes up to core.MaxReplicas.
	replicas int
}

// scaled returns a board's bound, given that of a board of core.MaxReplicas.
func scaled(bound, replicas int) uint64 {
	return uint64(bound * max(1, (replicas+core.MaxReplicas-1)/core.MaxReplicas))
}

// seats returns the number of replicas that a message can name.
func (c *codec) seats() uint64 { return uint64(max(c.replicas, core.MaxReplicas)) }

func (c *codec) require(ok bool) { c.bad = c.bad || !ok }

// end returns the verdict on what was read.
func (c *codec) end() error {
	if c.bad || len(c.data) > 0 {
		return ErrMalformed
	}
	return nil
}

func (c *codec) take(n int) []byte {
	c.require(n <= len(c.data))
	if c.bad {
		return nil
	}
	taken := c.data[:n:n]
	c.data = c.data[n:]
	return taken
}

func (c *codec) fixed(b []byte) {
	if c.reading {
		copy(b, c.take(len(b)))
	} else {
		c.data = append(c.data, b...)
	}
}

// number takes a number that is at most limit. One that is refused reads as 0.
func number[T ~byte | ~int | ~int64 | ~uint64](c *codec, v *T, limit uint64) {
	if !c.reading {
		c.data = binary.AppendUvarint(c.data, uint64(*v))
		return
	}
	value, size := binary.Uvarint(c.data)
	c.require(size > 0 && value <= limit && (size == 1 || c.data[size-1] != 0))
	if !c.bad {
		c.data = c.data[size:]
		*v = T(value)
	}
}

func (c *codec) numbers(values ...*uint64) {
	for _, v := range values {
		number(c, v, maxNumber)
	}
}

// flag writes a flag and returns it, or returns the one that it reads.
func (c *codec) flag(set bool) bool {
	var b byte
	if set {
		b = 1
	}
	number(c, &b, 1)
	return b == 1
}

func (c *codec) flags(values ...*bool) {
	for _, v := range values {
		set := c.flag(*v)
		if c.reading {
			*v = set
		}
	}
}

// bytes takes a string of bytes. One that is read shares the message's memory.
func (c *codec) bytes(b *[]byte, limit uint64) {
	length := len(*b)
	number(c, &length, limit)
	if c.reading {
		*b = c.take(length)
	} else {
		c.fixed(*b)
	}
}

// list takes at most limit items, each of which fills at least a byte.
func list[S ~[]T, T any](c *codec, items *S, limit uint64, item func(*T)) {
	length := len(*items)
	number(c, &length, limit)
	c.require(!c.reading || length <= len(c.data))
	if c.reading && !c.bad && length > 0 {
		*items = make(S, length)
	}
	for i := range *items {
		item(&(*items)[i])
	}
}

func (c *codec) hash(h *tlog.Hash) { c.fixed(h[:]) }

// tree takes a flag, and then a tree unless that is zero.
func (c *codec) tree(t *tlog.Tree) {
	if c.flag(*t != tlog.Tree{}) {
		number(c, &t.N, maxNumber)
		c.hash(&t.Hash)
		c.require(*t != tlog.Tree{})
	}
}

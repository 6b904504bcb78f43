package group

import "fmt"

// DecodeError reports bytes that are not the canonical encoding of an element.
type DecodeError struct {
	// Index is the position of the first bad element in the decoded vector.
	Index int
}

func (e *DecodeError) Error() string {
	return fmt.Sprintf("element %d is not a canonical encoding of a group element", e.Index)
}

// embed returns the first candidate for payload that is valid and is not the
// identity. A candidate holds payload in bytes 1 to 30, and a 14-bit counter in
// the bits of bytes 0 and 31 that a ristretto255 encoding leaves free.
func embed(payload *[PayloadSize]byte, valid func(*Element) bool) Element {
	var e Element
	copy(e[1:], payload[:])
	for counter := range 1 << 14 {
		e[0], e[31] = byte(counter<<1), byte(counter>>7)
		if e != (Element{}) && valid(&e) {
			return e
		}
	}
	// A quarter of all candidates are valid: this has probability 2⁻⁶⁸⁰⁰.
	panic("group: no element carries the payload")
}

// Extract returns the payload that a valid element carries. Only the identity has none.
// It ignores the counter: to show that it is the least would cost four
// decodings for each plaintext, and the payload is the same whatever it is.
func Extract(e *Element) (payload [PayloadSize]byte, ok bool) {
	return [PayloadSize]byte(e[1:31]), *e != Element{}
}

// sameLength panics unless all its arguments are equal.
func sameLength(n int, others ...int) {
	for _, m := range others {
		if m != n {
			panic(fmt.Sprintf("group: vectors of unequal lengths %d and %d", n, m))
		}
	}
}

// vector is the Points of a group that keeps one T for each element.
type vector[T any] []T

func (v vector[T]) Len() int              { return len(v) }
func (v vector[T]) Slice(i, j int) Points { return v[i:j:len(v)] }

func gather[T any](dst, src vector[T], index []uint32) {
	sameLength(len(dst), len(index))
	for i, j := range index {
		dst[i] = src[j]
	}
}

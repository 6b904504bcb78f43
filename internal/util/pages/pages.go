// Package pages allocates large arrays in a way that costs the kernel less.
package pages

import "unsafe"

// hugePage is the size of a huge page on the common processors.
const hugePage = 2 << 20

// AdviseHuge asks the kernel for huge pages. Package node sets it, so that the cryptography
// need not import system calls.
var AdviseHuge = func([]byte) {}

// Make is make, and asks for huge pages if the slice is large. A list of ballots would
// otherwise take a hundred thousand page faults, and a miss in the TLB for every row that
// a shuffle moves.
func Make[T any](n int) []T {
	s := make([]T, n)
	var element T
	if size := n * int(unsafe.Sizeof(element)); size >= 2*hugePage {
		AdviseHuge(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(s))), size))
	}
	return s
}

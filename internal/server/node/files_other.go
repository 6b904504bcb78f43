//go:build !unix

package node

import "math"

// fileLimit is how many files and connections the process may have open.
func fileLimit() uint64 { return math.MaxUint64 }

//go:build !unix

package overload

import "math"

// fileLimit is how many files and connections the process may have open.
func fileLimit() uint64 { return math.MaxUint64 }

//go:build !unix

package chunk

// maxKeptOpen is 0, since Windows could not replace a damaged file that is open.
var maxKeptOpen = func() int64 { return 0 }

//go:build !(go1.27 && goexperiment.simd && amd64)

package g1

// tunedPools returns nil: this build has no SIMD intrinsics.
// GOEXPERIMENT=simd speeds up credentials in batches. A plain go build has it off, since it needs Go 1.27 and an experimental package. The
// Makefile turns it on, as should any build for a large election. journal/voting/credential-arithmetic.md has the figures.
func tunedPools() []*workerPool { return nil }

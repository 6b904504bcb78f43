//go:build !(go1.27 && goexperiment.simd && amd64)

package group

// tunedPaths returns nil: this build has no SIMD intrinsics.
// With GOEXPERIMENT=simd, a shuffle with its proof took 0.29 to 0.38 of an X25519 exchange for each ballot, against 1.5 to 2.3. A plain go
// build has it off, since it needs Go 1.27 and an experimental package. The Makefile turns it on, as should any build for a large election.
// See journal/mix/arithmetic.md.
func tunedPaths() []path { return nil }

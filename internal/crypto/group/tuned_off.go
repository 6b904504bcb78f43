//go:build !(go1.27 && goexperiment.simd && amd64)

package group

// tunedPaths returns nil: this build has no SIMD intrinsics.
func tunedPaths() []path { return nil }

//go:build !(go1.27 && goexperiment.simd && amd64)

package group

// tunedArithmetic returns nil: this build has no SIMD intrinsics.
func tunedArithmetic() arithmetic { return nil }

//go:build !(go1.27 && goexperiment.simd && amd64)

package g1

// tunedPools returns nil: this build has no SIMD intrinsics.
func tunedPools() []*workerPool { return nil }

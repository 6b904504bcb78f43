//go:build !(go1.27 && goexperiment.simd && amd64)

package g1

// tunedEngines returns nil: this build has no SIMD intrinsics.
func tunedEngines() []*engine { return nil }

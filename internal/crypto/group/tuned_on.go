//go:build go1.27 && goexperiment.simd && amd64

package group

import (
	"hustings/internal/crypto/group/avx2"
	"hustings/internal/crypto/group/avx512"
)

// tunedPaths returns the SIMD arithmetics that this processor can run, the fastest first.
func tunedPaths() (supported []path) {
	if avx512.Supported() {
		supported = append(supported, path{"avx512", avx512.New()})
	}
	if avx2.Supported() {
		supported = append(supported, path{"avx2", avx2.New()})
	}
	return supported
}

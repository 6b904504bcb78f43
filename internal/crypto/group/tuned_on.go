//go:build go1.27 && goexperiment.simd && amd64

package group

import "hustings/internal/crypto/group/avx512"

// tunedArithmetic returns the SIMD arithmetic, or nil if the processor cannot run it.
func tunedArithmetic() arithmetic {
	if !avx512.Supported() {
		return nil
	}
	return avx512.Arithmetic{}
}

// Package avx512 is a field for package lanes in AVX-512 intrinsics. It needs
// Go 1.27 with GOEXPERIMENT=simd on amd64, and is empty in any other build.
//
// An element is five signed 64-bit limbs in radix 2⁵¹. It has size s if no limb
// exceeds s·(2⁵¹ + 2¹⁷) in magnitude. The comments at Mul and canonical prove
// that nothing overflows under the rules of package lanes.
//
// Floating-point values are zero or lie between 2⁻⁵¹ and 2⁶², so none is
// subnormal, the one case in which these instructions vary in time.
package avx512

// Package avx512 is ristretto255 on eight points at a time, in Go's SIMD
// intrinsics. It needs Go 1.27 with GOEXPERIMENT=simd on amd64, and is empty in
// any other build. It gives the same results as package portable, and stores
// points the same way.
//
// # Limb bounds
//
// A field element is five signed limbs in radix 2⁵¹. It has size s if no limb
// exceeds s·(2⁵¹ + 2¹⁷) in magnitude. The rules are:
//
//  1. A constant, a loaded element, a product and a square have size 1.
//  2. Sums and differences carry nothing, so their sizes add.
//  3. The sizes of two factors must multiply to at most 16 (proved at mul).
//  4. Only an element of size at most 8 may be stored, compared or tested for sign.
//
// Comments in the formulas give each size above 1. The largest product of sizes is 12.
//
// # Constant time
//
// Outside functions that serve MultiMulVarTime, no branch or address depends on
// a scalar or a coordinate, except that Decode stops at an invalid encoding,
// and skips the square roots that it is given.
// Floating-point values are zero or lie between 2⁻⁵¹ and 2⁶², so none is
// subnormal, the one case in which these instructions vary in time.
package avx512

// Package avx2 is a field for package lanes in AVX2 and FMA intrinsics. It needs
// Go 1.27 with GOEXPERIMENT=simd on amd64, and is empty in any other build.
//
// # Limbs
//
// AVX2 multiplies no integers wider than 32 bits, so an element is the sum of six
// floating-point limbs. Limb k is a whole multiple of 2^wₖ, where wₖ = ⌈42.5·k⌉,
// so that w₆ = 255. An element has size s if, for each k,
//
//	|limb k| ≤ s·(1 + 2⁻²⁰)·2^wₖ₊₁/2.
//
// A float64 holds every multiple of 2^w up to 2^(w+53), so sums and differences
// are exact up to a size of 2¹⁰.
//
// # Why a product is exact
//
// All floating-point numbers within 2^(u+51) of C = 1.5·2^(u+52) are the multiples
// of 2^u. So adding a smaller number to C rounds it to such a multiple.
//
// Column k of a·b is the sum of six terms aᵢ·bⱼ with i + j ≡ k mod 6. Where
// i + j ≥ 6, bⱼ is first multiplied by 19·2⁻²⁵⁵, which is exact. Every term is a
// multiple of 2^wₖ, because wᵢ + wⱼ ≥ wᵢ₊ⱼ. Write W for 2^wₖ₊₁, and let the sizes
// multiply to at most 16. Since wᵢ₊₁ + wⱼ₊₁ − wᵢ₊ⱼ₊₁ ≤ 43, a term is at most
// 1.01·2⁴⁵·W, or 19 times that. All six come to at most 1.01·96·2⁴⁵·W < 2⁵²·W.
//
//  1. The running sum h starts at C for 2^u = 4W. For each term x·y, one fused
//     multiply-add gives h′, which is h + x·y rounded to a multiple of 4W.
//  2. h − h′ is exact. A second fused multiply-add gives x·y + (h − h′), the error of
//     that rounding. It is a multiple of 2^wₖ of at most 2W, so it is exact too.
//  3. The column is thus high + low, where high = h − C is a multiple of 4W below
//     2⁵²·W, and low, the sum of the six errors, is at most 12W.
//  4. Limb k is tₖ = lowₖ + highₖ₋₁, a multiple of 2^wₖ below 2^(wₖ+53), so exact.
//     Limb 0 takes 19·2⁻²⁵⁵·high₅. Column 5 has no factor 19 of its own, so this is below 2⁵² too.
//  5. Each tₖ is rounded to a multiple of W, which moves to the next limb. What stays is at
//     most W/2, and what arrives is at most 19·2^(wₖ+12). So the result has size 1.
//
// TestProductsAreExactInTheWorstCase repeats this reckoning with exact numbers.
//
// Values are zero or lie between 2⁻²⁵⁵ and 2³¹⁰, so none is subnormal, the one
// case in which these instructions vary in time.
package avx2

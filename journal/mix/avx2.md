# AVX2, and formulas written once

## The problem

Without AVX-512, mixing ran five to six times as slowly, and most auditors' laptops lack it. A second SIMD path must not be a
second copy of the formulas. Figures are from one vCPU of a shared Zen 5, timed as in [Arithmetic](arithmetic.md#a-second-attempt-on-avx-512).

## The field

| design | operations for four products | ns a value, multiply / square |
| --- | --- | --- |
| the library | | 12.6 / 10.3 |
| ten 25.5-bit limbs in integers (an earlier trial) | about 260 | 5.2 / 3.3 |
| the same with one level of Karatsuba (counted) | about 235, and a factor may have size 2 at most | |
| five 51-bit limbs split by FMA (counted) | the rounding errors do not fit a float | |
| **six 42.5-bit limbs, each product split in two by FMA** | 179 | **4.3 / 2.7** |

The floating-point design also allows the same sizes as the AVX-512 field, so one set of formulas and rules serves both. Those
are figures from a tight loop. In place, a square root takes 0.9 µs, as it did in the integer trial, so the two may be nearer than the table says.

An AVX2 element has eight lanes too, as two halves. So digits, buckets and tables need no second arrangement.

What went wrong:

- Loops over the limbs of a sum looked harmless, but Go spends twenty scalar instructions on each turn. Unrolling them gained 10%.
- Carrying in a function of its own cost 2 to 10%.
- Eight lanes for one point take 98 µs, where the library takes 35. Short vectors now go to the portable code. A lone fixed-base
  multiplication still takes 25 µs against 12, since handing it over would need a second table.
- A shift by a variable count compiled to a legacy SSE move, which is slow between AVX instructions on Intel. It now uses a vector of counts.

## Written once

Package `lanes` is generic in the element's type, and calls the field through an interface. The other choices were a generator that copies the
formulas, and a branch in each field operation, which would let one process test only one path.

The indirect calls first cost AVX-512 2 to 3%, and 8% on fixed bases. After two savings in the formulas, and taking eight vectors
through a table together, every operation is within 2% of the code before. The interface also gave the check of the limbs' bounds: a test runs
the real formulas on a field whose element is only its size.

## Results

| µs an element | portable | AVX2 | AVX-512 |
| --- | --- | --- | --- |
| decode | 2.6 | 0.9 | 0.30 |
| fixed base, constant time | 10.4 | 2.1 | 0.64 |
| variable base | 35 | 10.3 | 3.4 |
| multi-scalar, 50,000 terms | 2.65 | 1.16 | 0.47 |

Multi-scalar multiplication gains least, because the portable code uses wider digits. Digits of 11 bits gained AVX2 a few percent, within the noise.
Precomputing gains nothing on a Zen 3: the portable path uses a variable-time table there, and this one stays constant-time.

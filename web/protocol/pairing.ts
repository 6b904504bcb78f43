/**
 * The pairing check on BLS12-381, arranged for a voter, who makes it once. The Miller loop and all field arithmetic are
 * noble's. Its final exponentiation first derives the constants of all twelve Frobenius maps, which takes longer than
 * the pairing, so the one here repeats a single map. A test holds the two to the same values.
 */
import type { Fp12 as Value } from "@noble/curves/abstract/tower.js";
import { bls12_381 } from "@noble/curves/bls12-381.js";

export type G1 = typeof bls12_381.G1.Point.BASE;
export type G2 = typeof bls12_381.G2.Point.BASE;

const { Fp, Fp2, Fp12 } = bls12_381.fields;

/** noble checks the subgroup of each point that it pairs. For G₂ itself it would first build a table of 1,400 points. */
const MINUS_G2 = bls12_381.G2.Point.BASE.negate();

/** γ = ξ^((p − 1)/6), where Fp12 is Fp2(w) with w⁶ = ξ. So wᵖ = γw. */
let knownGamma: typeof Fp2.ONE | undefined;

/** Returns fᵖ. It takes each term a·wⁱ to aᵖ·γⁱ·wⁱ. noble keeps the even terms in c0 and the odd ones in c1. */
function frobenius({ c0: even, c1: odd }: Value): Value {
  const gamma = (knownGamma ??= Fp2.pow(Fp2.NONRESIDUE, (Fp.ORDER - 1n) / 6n));
  const term = (a: typeof gamma, i: bigint) => Fp2.mul(Fp2.frobeniusMap(a, 1), Fp2.pow(gamma, i));
  return {
    c0: { c0: term(even.c0, 0n), c1: term(even.c1, 2n), c2: term(even.c2, 4n) },
    c1: { c0: term(odd.c0, 1n), c1: term(odd.c1, 3n), c2: term(odd.c2, 5n) },
  };
}

/** Returns fˣ, for the curve's parameter x, which is negative. The order of f must divide p⁴ − p² + 1. */
function powerX(f: Value): Value {
  return Fp12.conjugate(Fp12._cyclotomicExp(f, bls12_381.params.ateLoopSize));
}

/**
 * Raises f to 3(p¹² − 1)/r, which is (p⁶ − 1)(p² + 1)·((x − 1)²(x + p)(x² + p² − 1) + 3), as in Hayashida, Hayasaka
 * and Teruya, ePrint 2020/875. Conjugating raises to p⁶, and after the first two factors that is the same as inverting.
 */
export function finalExponentiation(f: Value): Value {
  const over = (a: Value, b: Value) => Fp12.mul(a, Fp12.conjugate(b));
  const unitary = Fp12.div(Fp12.conjugate(f), f);
  const m = Fp12.mul(frobenius(frobenius(unitary)), unitary);
  const a = over(powerX(m), m); // m^(x − 1)
  const b = over(powerX(a), a); // a^(x − 1)
  const c = Fp12.mul(powerX(b), frobenius(b)); // b^(x + p)
  const d = over(Fp12.mul(powerX(powerX(c)), frobenius(frobenius(c))), c); // c^(x² + p² − 1)
  return Fp12.mul(d, Fp12.mul(Fp12.sqr(m), m));
}

/** Tells whether e(signature, G₂) = e(message, key), for a key other than the identity. */
export function pairs(signature: G1, message: G1, key: G2): boolean {
  if (signature.is0() || message.is0()) return signature.equals(message);
  const quotient = [
    { g1: signature, g2: MINUS_G2 },
    { g1: message, g2: key },
  ];
  return Fp12.eql(finalExponentiation(bls12_381.pairingBatch(quotient, false)), Fp12.ONE);
}

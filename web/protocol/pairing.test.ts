import assert from "node:assert/strict";
import { test } from "node:test";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { utf8 } from "./bytes.ts";
import { generate } from "./lists.ts";
import { finalExponentiation, pairs } from "./pairing.ts";
import { expand } from "./transcript.ts";

const { Fp, Fp12, Fr } = bls12_381.fields;

test("the final exponentiation gives noble's values, and the plain power", () => {
  type Twelve = Parameters<typeof Fp12.fromBigTwelve>[0];
  const element = (seed: number) =>
    Fp12.fromBigTwelve(generate(12, (i) => Fp.create(bytesToNumberLE(expand(utf8(`seed ${seed}`), i)))) as Twelve);
  for (const f of [Fp12.ONE, Fp12.neg(Fp12.ONE), ...generate(20, element)]) {
    assert.ok(Fp12.eql(finalExponentiation(f), Fp12.finalExponentiate(f)));
  }
  const exponent = (3n * (Fp.ORDER ** 12n - 1n)) / Fr.ORDER;
  assert.ok(Fp12.eql(finalExponentiation(element(0)), Fp12.pow(element(0), exponent)));
});

test("only the key's own multiple of the message pairs", () => {
  const { BASE, ZERO } = bls12_381.G1.Point;
  const [message, key] = [BASE.multiplyUnsafe(5n), bls12_381.G2.Point.BASE.multiplyUnsafe(7n)];
  const signature = message.multiplyUnsafe(7n);
  assert.ok(pairs(signature, message, key));
  for (const wrong of [signature.negate(), signature.add(BASE), message, ZERO]) assert.ok(!pairs(wrong, message, key));
});

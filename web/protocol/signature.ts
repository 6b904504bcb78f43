import { mulAddUnsafe } from "@noble/curves/abstract/curve.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { sha512 } from "@noble/hashes/sha2.js";
import { equalBytes, fromHex, join } from "./bytes.ts";
import { suites } from "./suite.ts";

/** Tells whether a key, in hexadecimal, is the canonical encoding of an Edwards point of prime order. */
export function isSigningKey(key: string): boolean {
  try {
    const point = ed25519.Point.fromHex(key);
    return !point.is0() && point.isTorsionFree();
  } catch {
    return false;
  }
}

/** Checks an Ed25519 signature without the cofactor, as log.md requires. noble's own verify multiplies by it. */
export function isSignature(key: string, message: Uint8Array, signature: Uint8Array): boolean {
  const { scalars } = suites.production.group;
  const R = signature.subarray(0, 32);
  const s = scalars.decode(signature.subarray(32));
  if (s === undefined) return false;
  const k = scalars.fromWide(sha512(join([R, fromHex(key), message])));
  const { Point } = ed25519;
  return equalBytes(mulAddUnsafe(Point, [Point.BASE, Point.fromHex(key).negate()], [s, k]).toBytes(), R);
}

/** The voter's and the checker's side of threshold blind BLS signatures (credentials.md). */
import { join } from "./bytes.ts";
import { decodeProper, type Point, type Term } from "./group.ts";
import type { Election } from "./manifest.ts";
import { Transcript } from "./transcript.ts";

type Context = Pick<Election, "id" | "suite">;

export interface Blinding {
  readonly message: Point;
  /** Secret: it links the claim to the ballot. */
  readonly factor: bigint;
  /** What the claim carries. */
  readonly blinded: Uint8Array;
}

/** Returns the point M that the issuers sign for a credential's 32-byte public key. */
export function credentialMessage({ id, suite }: Context, credential: Uint8Array): Point {
  return suite.hashToG1(join([id, credential]));
}

export function blind(election: Context, credential: Uint8Array, secret: Uint8Array): Blinding {
  const message = credentialMessage(election, credential);
  const factor = Transcript.start("hustings/v1/blinding", election.id)
    .append("secret", secret)
    .challenge("factor", election.suite.g1.scalars);
  return { message, factor, blinded: message.multiply(factor).toBytes() };
}

/** Tells whether one issuer's answer is right (B1 and B3), given its encoded public share. */
export function isShare({ suite }: Context, blinding: Blinding, share: Uint8Array, publicShare: Uint8Array): boolean {
  const [point, blinded] = [decodeProper(suite.g1, share), decodeProper(suite.g1, blinding.blinded)];
  const key = decodeProper(suite.g2, publicShare);
  return !!point && !!blinded && !!key && suite.pairs(point, blinded, key);
}

/** Tells whether a credential's signature holds under a joint key. */
export function isSignature({ suite }: Context, blinding: Blinding, signature: Uint8Array, jointKey: Point): boolean {
  const point = decodeProper(suite.g1, signature);
  return !!point && suite.pairs(point, blinding.message, jointKey);
}

/**
 * Combines a threshold of answers, keyed by each issuer's index from 0, into the signature.
 * It returns undefined if that fails B1 or B2; isShare then finds the wrong answers.
 */
export function unblind(
  { suite }: Context,
  blinding: Blinding,
  shares: ReadonlyMap<number, Uint8Array>,
  jointKey: Point,
): Uint8Array | undefined {
  const { g1 } = suite;
  const numbers = [...shares.keys()].map((index) => index + 1);
  const terms: Term[] = [];
  for (const [index, share] of shares) {
    const point = decodeProper(g1, share);
    if (!point) return undefined;
    terms.push([g1.scalars.lagrange(index + 1, numbers), point]);
  }
  const signature = g1.sum(terms).multiply(g1.scalars.invert(blinding.factor));
  return suite.pairs(signature, blinding.message, jointKey) ? signature.toBytes() : undefined;
}

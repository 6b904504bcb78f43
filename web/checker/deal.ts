/** The public side of sharing a secret (credentials.md). */
import { zip } from "../protocol/batch.ts";
import { Cursor } from "../protocol/bytes.ts";
import { demand, required } from "../protocol/failure.ts";
import { addVectors, decodeAllProper, decodeProper, type Group, type Point } from "../protocol/group.ts";
import { at, generate } from "../protocol/lists.ts";
import { Transcript } from "../protocol/transcript.ts";

const SEALED_SHARE_SIZE = 80;

export interface Sharing {
  readonly election: Uint8Array;
  readonly group: Group;
  readonly purpose: string;
  /** From 1. */
  readonly dealer: number;
  readonly threshold: number;
  readonly holders: number;
}

/** Makes checks J1 to J4 on a deal, and returns its commitments. */
export function verifyDeal(sharing: Sharing, deal: Uint8Array): Point[] {
  const { election, group, purpose, dealer, threshold, holders } = sharing;
  const cursor = new Cursor(deal, "J1");
  const statement = cursor.take(threshold * group.size + holders * SEALED_SHARE_SIZE);
  const [commitment, response] = [cursor.take(group.size), cursor.take(32)];
  cursor.end();
  const commitments = decodeAllProper(group, statement.subarray(0, threshold * group.size), threshold, "J2");
  const R = required(decodeProper(group, commitment), "J2", "the proof's commitment is not a proper element");
  const s = required(group.scalars.decode(response), "J3", "the proof's response is not a scalar");
  const c = Transcript.start("hustings/v1/dkg-proof", election)
    .append("purpose", purpose)
    .append("dealer", dealer)
    .append("threshold", threshold)
    .append("holders", holders)
    .append("statement", statement)
    .append("commitment", commitment)
    .challenge("challenge", group.scalars);
  const holds = group.sum(zip([s, -c], [group.base, at(commitments, 0)])).equals(R);
  demand(s !== 0n && holds, "J4", "the dealer's proof does not hold");
  return commitments;
}

/** Returns Σ hʲ·Cⱼ for the holder with the number h, from 1. */
export function publicShare(group: Group, commitments: readonly Point[], holder: number): Point {
  return group.sum(zip(group.scalars.powers(BigInt(holder), commitments.length), commitments));
}

/** Returns the issuers' joint key X and then each Xᵢ, from every issuer's commitments. It makes check J5. */
export function issuerKeys(group: Group, deals: readonly (readonly Point[])[]): Point[] {
  const sums = addVectors(deals);
  const shares = generate(deals.length, (i) => publicShare(group, sums, i + 1));
  demand(![...sums, ...shares].some((point) => point.is0()), "J5", "the deals add up to the identity");
  return [at(sums, 0), ...shares];
}

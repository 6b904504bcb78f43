/** The stamp, which lets a member who came in time claim after the last call (closing.md). */
import { Cursor, equalBytes, join, uint, utf8 } from "./bytes.ts";
import { orderCodes, type Code } from "./code.ts";
import { demand, required } from "./failure.ts";
import { at } from "./lists.ts";
import type { Election } from "./manifest.ts";
import { prove } from "./schnorr.ts";
import { servesMembers } from "./sides.ts";
import { isSignature } from "./signature.ts";
import { Transcript } from "./transcript.ts";

export const STAMP_SIZE = 135;

/** The seconds after the closing time in which a stamp is still timely. */
export const ALLOWANCE = 12;

export interface Stamp {
  /** The whole stamp, as an issuer sends it and a claim holds it. */
  readonly bytes: Uint8Array;
  /** The proof from the arrival that it answers. */
  readonly proof: Uint8Array;
  readonly issuer: number;
  /** In seconds since 1970. */
  readonly time: number;
}

/** Tells whether members get stamps, and the log holds reports and postponements. */
export function hasStamps({ rules, manifest }: Election): boolean {
  return rules.loggedTests && manifest.grace_seconds > 0;
}

/** `closing` is the closing time that was last announced. A stop does not change it. */
export function isTimely({ time }: Stamp, closing: number): boolean {
  return time < closing + ALLOWANCE;
}

export function arrivalContext({ id }: Election, slot: number, versions: Uint8Array): Transcript {
  return Transcript.start("hustings/v1/arrival", id).append("slot", slot).append("versions", versions);
}

/** Makes the 68 bytes that ask for a stamp. The same codes always give the same bytes. */
export function makeArrival(election: Election, codes: readonly Code[]): Uint8Array {
  const { slot, versions, secrets } = orderCodes(election, codes);
  return join([uint(4, slot), prove(election.suite.group, arrivalContext(election, slot, versions), secrets)]);
}

/** Makes check L1 on a stamp. */
export function readStamp(election: Election, bytes: Uint8Array): Stamp {
  demand(hasStamps(election), "L1", "this election has no stamps");
  const cursor = new Cursor(bytes, "L1");
  const stamp = { bytes, proof: cursor.take(64), issuer: cursor.uint(1), time: cursor.uint(6) };
  cursor.take(64);
  cursor.end();
  const card = required(election.cards.issuer[stamp.issuer], "L1", "the stamp names an unknown issuer");
  demand(servesMembers(election.manifest, card), "L1", "the stamp's issuer serves no members");
  return stamp;
}

/** Makes check W2. */
export function verifyStamp({ id, cards }: Election, { bytes, issuer }: Stamp, slot: number): void {
  const message = join([utf8("hustings/v1/stamp\0"), id, uint(4, slot), bytes.subarray(0, -64)]);
  const signed = isSignature(at(cards.issuer, issuer).signing_key, message, bytes.subarray(-64));
  demand(signed, "W2", "the issuer has not signed the stamp for this slot");
}

/** Throws a Failure unless the bytes are an issuer's genuine answer to an arrival. It does not ask if they are timely. */
export function parseStamp(election: Election, bytes: Uint8Array, arrival: Uint8Array): Stamp {
  const [stamp, asked] = [readStamp(election, bytes), new Cursor(arrival, "L1")];
  verifyStamp(election, stamp, asked.uint(4));
  demand(equalBytes(stamp.proof, asked.take(64)), "W3", "the stamp is for other codes");
  return stamp;
}

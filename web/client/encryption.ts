/** Encrypts marks, and opens an encryption with its randomness. */
import { sha256 } from "@noble/hashes/sha2.js";
import { encryptMarks } from "../protocol/ballot.ts";
import { join, uint } from "../protocol/bytes.ts";
import { spell } from "../protocol/code.ts";
import { reveal } from "../protocol/elgamal.ts";
import { decodeAllProper } from "../protocol/group.ts";
import type { Keys } from "../protocol/keys.ts";
import type { Election } from "../protocol/manifest.ts";
import type { Marks } from "../protocol/marks.ts";

/** It holds its randomness, so it is as secret as the vote. It is either cast or tested, never both. */
export interface Encryption {
  readonly ciphertext: Uint8Array;
  readonly r: bigint;
}

export function encrypt(election: Election, keys: Keys, marks: Marks): Encryption {
  const r = election.suite.group.scalars.random();
  return { ciphertext: encryptMarks(election, keys.ballot, marks, r), r };
}

export function fingerprint(ciphertext: Uint8Array): string {
  return spell(sha256(ciphertext));
}

/** Returns the class's number, the ciphertext and its randomness, as a wallet and a test encryption hold them. */
export function encodeEncryption({ suite }: Election, { ciphertext, r }: Encryption): Uint8Array {
  return join([uint(1, 0), ciphertext, suite.group.scalars.encode(r)]);
}

/** It throws a RangeError for bytes that `encodeEncryption` cannot have made. */
export function decodeEncryption({ suite }: Election, bytes: Uint8Array): Encryption {
  const r = suite.group.scalars.decode(bytes.subarray(-32));
  if (bytes[0] !== 0 || r === undefined) throw new RangeError("not an encryption");
  return { ciphertext: bytes.subarray(1, -32), r };
}

/** Returns the marks in an encryption. It throws if no honest device would make it. */
export function openEncryption({ suite, layout }: Election, keys: Keys, { ciphertext, r }: Encryption): Marks {
  const points = decodeAllProper(suite.group, ciphertext, keys.ballot.length + 1, "L18");
  const plaintext = reveal(suite.group, keys.ballot, points, r);
  const marks = plaintext && layout.fromPlaintext(plaintext);
  if (!marks) throw new RangeError("the encryption holds no valid marks");
  return marks;
}

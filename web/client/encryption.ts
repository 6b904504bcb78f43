/** Encrypts marks, and opens an encryption with its randomness. */
import { sha256 } from "@noble/hashes/sha2.js";
import { encryptMarks, type Papers } from "../protocol/ballot.ts";
import { join, split, uint } from "../protocol/bytes.ts";
import { byBox } from "../protocol/classes.ts";
import { spell } from "../protocol/code.ts";
import { reveal } from "../protocol/elgamal.ts";
import { required } from "../protocol/failure.ts";
import { decodeAllProper, encodeAll } from "../protocol/group.ts";
import type { Keys } from "../protocol/keys.ts";
import { at } from "../protocol/lists.ts";
import type { Election } from "../protocol/manifest.ts";
import type { Marks } from "../protocol/marks.ts";

/** It holds its randomness, so it is as secret as the vote. It is either cast or tested, never both. */
export interface Encryption extends Papers {
  /** The index of the member's class. */
  readonly class: number;
}

export function encrypt(election: Election, keys: Keys, marks: Marks): Encryption {
  return { class: keys.class, ...encryptMarks(election, keys, marks) };
}

export function fingerprint(ciphertext: Uint8Array): string {
  return spell(sha256(ciphertext));
}

/** Returns the class's number, the ciphertext and its randomness, as a wallet and a test encryption hold them. */
export function encodeEncryption({ suite }: Election, encryption: Encryption): Uint8Array {
  const randomness = encryption.r.map((r) => suite.group.scalars.encode(r));
  return join([uint(1, encryption.class), encryption.ciphertext, ...randomness]);
}

/** It throws for bytes that `encodeEncryption` cannot have made. */
export function decodeEncryption({ suite, classes }: Election, bytes: Uint8Array): Encryption {
  const { index, elements, boxes } = at(classes, at(bytes, 0));
  const end = 1 + 32 * elements;
  if (bytes.length !== end + 32 * boxes.length) throw new RangeError("not an encryption");
  const decode = (part: Uint8Array) => required(suite.group.scalars.decode(part), "GRP-1", "not a scalar");
  return { class: index, ciphertext: bytes.subarray(1, end), r: split(bytes.subarray(end), 32).map(decode) };
}

/** Returns the marks in an encryption, for every contest of the manifest. It throws if no honest device would make it. */
export function openEncryption({ suite, classes, shapes }: Election, keys: Keys, encryption: Encryption): Marks {
  const own = at(classes, encryption.class);
  // Two papers with one randomness would show anyone how their plaintexts differ.
  if (new Set(encryption.r).size < own.boxes.length) throw new RangeError("the encryption repeats its randomness");
  const marks = shapes.map((): readonly number[] => []);
  for (const [i, row] of byBox(own, encryption.ciphertext).entries()) {
    const { layout, contests } = at(own.boxes, i);
    const points = decodeAllProper(suite.group, row, layout.width + 1, "L18");
    const plaintext = reveal(suite.group, keys.ballot.slice(0, layout.width), points, at(encryption.r, i));
    const paper = plaintext && layout.fromPlaintext(encodeAll(plaintext));
    if (!paper) throw new RangeError("the encryption holds no valid marks");
    contests.forEach((contest, place) => (marks[contest] = at(paper, place)));
  }
  return marks;
}

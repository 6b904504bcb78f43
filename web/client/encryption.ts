/** Encrypts marks, and opens an encryption with its randomness. */
import { sha256 } from "@noble/hashes/sha2.js";
import { randomBytes } from "@noble/hashes/utils.js";
import { encryptMarks, type Papers } from "../protocol/ballot.ts";
import { Cursor, join, split, uint } from "../protocol/bytes.ts";
import { byBox, type Box } from "../protocol/classes.ts";
import { spell } from "../protocol/code.ts";
import { reveal } from "../protocol/elgamal.ts";
import { required } from "../protocol/failure.ts";
import { decodeAllProper, encodeAll } from "../protocol/group.ts";
import type { Keys } from "../protocol/keys.ts";
import { at } from "../protocol/lists.ts";
import type { Election } from "../protocol/manifest.ts";
import type { Marks } from "../protocol/marks.ts";
import { Transcript } from "../protocol/transcript.ts";

export const SEED_SIZE = 18;

/** It holds its randomness, so it is as secret as the vote. */
export interface Encryption extends Papers {
  /** The index of the member's class. */
  readonly class: number;
  /** It gave the randomness. It is fresh for each encryption, and owes nothing to the codes or the secret. Release 4 had none. */
  readonly seed?: Uint8Array;
}

/** Returns the scalar for each box of a class. It depends on the slot, so no ballot opens for two members. */
export function randomnessOf(
  { id, suite }: Pick<Election, "id" | "suite">,
  slot: number,
  { boxes }: { readonly boxes: readonly Pick<Box, "index">[] },
  seed: Uint8Array,
): bigint[] {
  return boxes.map(({ index }) =>
    Transcript.start("hustings/v5/ballot-randomness", id)
      .append("slot", slot)
      .append("box", index)
      .append("seed", seed)
      .challenge("r", suite.group.scalars),
  );
}

/** Encrypts the marks of the member in a slot. */
export function encrypt(election: Election, keys: Keys, slot: number, marks: Marks): Encryption {
  const seed = randomBytes(SEED_SIZE);
  const r = randomnessOf(election, slot, at(election.classes, keys.class), seed);
  return { class: keys.class, seed, ...encryptMarks(election, keys, marks, r) };
}

export function fingerprint(ciphertext: Uint8Array): string {
  return spell(sha256(ciphertext));
}

/** Returns the class's number, the ciphertext, its randomness and the seed, as a wallet holds them. */
export function encodeEncryption({ suite, rules }: Election, encryption: Encryption): Uint8Array {
  const randomness = encryption.r.map((r) => suite.group.scalars.encode(r));
  const own = uint(rules.indexSize, encryption.class);
  return join([own, encryption.ciphertext, ...randomness, encryption.seed ?? new Uint8Array()]);
}

/** It throws for bytes that `encodeEncryption` cannot have made. */
export function decodeEncryption({ suite, classes, rules }: Election, bytes: Uint8Array): Encryption {
  const { index, elements, boxes } = at(classes, new Cursor(bytes, "L1").uint(rules.indexSize));
  const end = rules.indexSize + 32 * elements;
  const seedStart = end + 32 * boxes.length;
  const seed = bytes.length === seedStart ? undefined : bytes.subarray(seedStart);
  if (seed && seed.length !== SEED_SIZE) throw new RangeError("not an encryption");
  const decode = (part: Uint8Array) => required(suite.group.scalars.decode(part), "GRP-1", "not a scalar");
  const r = split(bytes.subarray(end, seedStart), 32).map(decode);
  return { class: index, ciphertext: bytes.subarray(rules.indexSize, end), r, seed };
}

/** Returns the marks in the papers of the keys' class, for every contest of the manifest. It throws if no honest device would make them. */
export function openEncryption({ suite, classes, shapes }: Election, keys: Keys, encryption: Papers): Marks {
  const own = at(classes, keys.class);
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

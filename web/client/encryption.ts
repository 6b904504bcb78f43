/** Encrypts marks, and lets another device check that it was done honestly (voter.md, "Challenging the device"). */
import { sha256 } from "@noble/hashes/sha2.js";
import { encryptMarks } from "../protocol/ballot.ts";
import { fromHex, hex } from "../protocol/bytes.ts";
import { spell } from "../protocol/code.ts";
import { reveal } from "../protocol/elgamal.ts";
import { decodeAllProper } from "../protocol/group.ts";
import type { Keys } from "../protocol/keys.ts";
import type { Election } from "../protocol/manifest.ts";
import type { Marks } from "../protocol/marks.ts";

/** It holds its randomness, so it is as secret as the vote. It is either cast or challenged, never both. */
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

/** Returns the text of the challenge file. */
export function challenge({ id, suite }: Election, { ciphertext, r }: Encryption): string {
  const randomness = hex(suite.group.scalars.encode(r));
  return `${JSON.stringify({ version: 1, election: hex(id), ciphertext: hex(ciphertext), randomness })}\n`;
}

/** Reads a challenge file of this election, or throws. Its marks are undefined if no honest device would make it. */
export function openChallenge(election: Election, keys: Keys, text: string): { fingerprint: string; marks?: Marks } {
  const { group } = election.suite;
  const file = JSON.parse(text.trim()) as Record<string, unknown>;
  const ciphertext = fromHex(String(file.ciphertext));
  const r = group.scalars.decode(fromHex(String(file.randomness)));
  if (file.version !== 1 || file.election !== hex(election.id) || r === undefined) {
    throw new RangeError("not a challenge of this election");
  }
  const opened = { fingerprint: fingerprint(ciphertext) };
  try {
    const plaintext = reveal(group, keys.ballot, decodeAllProper(group, ciphertext, keys.ballot.length + 1, "L18"), r);
    return { ...opened, marks: plaintext && election.layout.fromPlaintext(plaintext) };
  } catch {
    return opened;
  }
}

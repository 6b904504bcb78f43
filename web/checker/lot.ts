/** Where the lots come from (checker.md), and how they are drawn (count.md). */
import { sha256 } from "@noble/hashes/sha2.js";
import { hex, join, uint, utf8 } from "../protocol/bytes.ts";
import type { Point } from "../protocol/group.ts";
import type { Election } from "../protocol/manifest.ts";
import { Transcript } from "../protocol/transcript.ts";

/** Returns the first element of the ciphertext that nobody made. */
export function lotPoint({ id, suite }: Election): Point {
  return suite.fromUniform(Transcript.start("hustings/v1/lot-point", id).digest("point"));
}

/** Returns the seed, from that ciphertext's plaintext in each box. */
export function lotSeed({ id }: Election, plaintexts: readonly Uint8Array[]): Uint8Array {
  const transcript = Transcript.start("hustings/v1/lot-seed", id);
  for (const plaintext of plaintexts) transcript.append("plaintext", plaintext);
  return transcript.digest("seed").slice(0, 32);
}

export function contestSeed(seed: Uint8Array, index: number): Uint8Array {
  return sha256(join([utf8("hustings/v1/contest-seed"), seed, uint(8, index)]));
}

/** Returns the candidates in the order in which a stage's lot draws them. */
export function draw(seed: Uint8Array, stage: number, candidates: readonly number[]): number[] {
  const ticket = (candidate: number) =>
    sha256(join([utf8("hustings/v1/lot"), seed, uint(8, stage), uint(8, candidate)]));
  return candidates
    .map((candidate) => ({ candidate, ticket: hex(ticket(candidate)) }))
    .sort((a, b) => (a.ticket < b.ticket ? -1 : 1))
    .map(({ candidate }) => candidate);
}

/** The code with which another device opens a saved ballot, and that check (voter.md, "The check after the cast"). */
import { bytesToNumberBE } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { join, uint, utf8 } from "../protocol/bytes.ts";
import { readSpelling, spell, SpellingError } from "../protocol/code.ts";
import { kindNumber, parseEntry } from "../protocol/entry.ts";
import { at } from "../protocol/lists.ts";
import type { Election } from "../protocol/manifest.ts";
import type { Marks } from "../protocol/marks.ts";
import type { Board } from "./board.ts";
import { openEncryption, randomnessOf, SEED_SIZE } from "./encryption.ts";
import type { Member } from "./link.ts";
import { persist } from "./nodes.ts";

const INDEX_SIZE = 4;
/** A seed, an index and a checksum of 3 bytes. */
const CODE_SIZE = 25;

/** It is as secret as the vote, and shows whose vote that is. */
export interface CheckCode {
  readonly seed: Uint8Array;
  /** The ballot's place in the log. */
  readonly index: number;
}

export function spellCheckCode({ id }: Pick<Election, "id">, { seed, index }: CheckCode): string {
  const body = join([seed, uint(INDEX_SIZE, index)]);
  return spell(join([body, sha256(join([utf8("hustings/v5/check-code"), id, body]))]), CODE_SIZE);
}

/** Reads a check code as a person typed it, or throws a SpellingError. */
export function parseCheckCode(election: Pick<Election, "id">, typed: string): CheckCode {
  const bytes = readSpelling(typed, CODE_SIZE);
  const index = Number(bytesToNumberBE(bytes.subarray(SEED_SIZE, SEED_SIZE + INDEX_SIZE)));
  const code = { seed: bytes.slice(0, SEED_SIZE), index };
  if (spellCheckCode(election, code) !== spell(bytes, CODE_SIZE)) {
    throw new SpellingError("checksum", "not a check code");
  }
  return code;
}

/** A well-formed check code leads to no ballot of the member's. No honest device gives such a code. */
export class CheckFailed extends Error {}

/** Returns the marks in the member's saved ballot, or throws CheckFailed. No request names the slot. */
export async function checkVote(board: Board, member: Member, code: CheckCode, signal: AbortSignal): Promise<Marks> {
  const { election } = board;
  const receipt = await persist((signal) => board.entry(code.index, signal), signal);
  // The code may lead to any entry, and the voting page cannot read every kind.
  const ballot = receipt?.entry[0] === kindNumber("ballot") ? parseEntry(election, receipt.entry) : undefined;
  // A ballot of another class may have the same choices, and count for less.
  if (ballot?.kind !== "ballot" || ballot.class !== member.class) throw new CheckFailed("no ballot of this class");
  const [keys] = await Promise.all([board.keys(member.class, signal), board.loadSheet(member.class, signal)]);
  const r = randomnessOf(election, member.slot, at(election.classes, member.class), code.seed);
  try {
    return openEncryption(election, keys, { ciphertext: ballot.ciphertext, r });
  } catch (cause) {
    throw new CheckFailed("the ballot was not made for this slot", { cause });
  }
}

/** The issuers' word that a member's class is voting in a crowd (voter.md, "The pause in a crowd"). */
import { equalBytes, fromBase64, join, split, uint, utf8 } from "../protocol/bytes.ts";
import { at } from "../protocol/lists.ts";
import type { Election } from "../protocol/manifest.ts";
import { isSignature } from "../protocol/signature.ts";

/** The word counts only for this long from the earliest time at which the claim can have been made. */
export const WORD_LIFE_MS = 3000;

/** An issuer's index, the slots that it names, and its signature. */
const WORD_SIZE = 1 + 64 + 64;

/** Tells whether a threshold of the issuers, and more than one, name a slot in the words that a front has passed on. */
export function isCrowded({ id, cards, manifest }: Election, slot: number, words?: string | null): boolean {
  const bytes = fromBase64(words ?? "") ?? new Uint8Array();
  const signers = split(bytes.subarray(0, manifest.issuer_threshold * WORD_SIZE), WORD_SIZE).flatMap((word) => {
    const [key, slots] = [cards.issuer[at(word, 0)]?.signing_key, word.subarray(1, -64)];
    const names = word.length === WORD_SIZE && split(slots, 4).some((named) => equalBytes(named, uint(4, slot)));
    const statement = join([utf8("hustings/v7/crowd\0"), id, slots]);
    return key && names && isSignature(key, statement, word.subarray(-64)) ? [key] : [];
  });
  return new Set(signers).size >= Math.max(manifest.issuer_threshold, 2);
}

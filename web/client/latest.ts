/** The replicas' signed word on how many entries about the poll there are (voter.md, "The latest changes"). */
import { sha256 } from "@noble/hashes/sha2.js";
import { fromBase64, hex, join, split, uint, utf8 } from "../protocol/bytes.ts";
import { at, distinct, majority } from "../protocol/lists.ts";
import type { Election } from "../protocol/manifest.ts";
import { isSignature } from "../protocol/signature.ts";

export const NONCE_SIZE = 16;

/** An unchecked answer to `GET /latest`. */
export interface Latest {
  readonly challenge: string;
  readonly words: readonly {
    readonly replica: number;
    readonly entries: number;
    readonly changed?: string;
    readonly signature: string;
  }[];
  readonly poll?: readonly string[];
}

/** Returns the most entries that any word counts, less the changes to foreign contests. It throws unless a majority of the replicas gave theirs after the nonce was drawn. */
export function countEntries(
  { id, cards }: Election,
  nonce: Uint8Array,
  latest: Latest,
  isForeign?: (contest: number) => boolean,
): number {
  const challenge = fromBase64(latest.challenge);
  if (!challenge || !hex(challenge).includes(hex(nonce))) throw new RangeError("the words are for another question");
  if (latest.words.length !== majority(cards.board.length)) throw new RangeError("the words are not a majority's");
  const keys = latest.words.map(({ replica }) => at(cards.board, replica).signing_key);
  if (!distinct(keys)) throw new RangeError("a replica's word is repeated");
  const counts = latest.words.map(({ entries, changed = "", signature }, i) => {
    if (entries >>> 0 !== entries) throw new RangeError("a word has no count");
    const contests = fromBase64(changed) ?? new Uint8Array();
    const statement = join([utf8("hustings/v6/latest\0"), id, sha256(challenge), uint(4, entries), contests]);
    const signed = fromBase64(signature);
    if (!signed || !isSignature(at(keys, i), statement, signed)) throw new RangeError("a word is forged");
    return entries - split(contests, 2).filter((pair) => isForeign?.(256 * at(pair, 0) + at(pair, 1))).length;
  });
  return Math.max(...counts);
}

/** The text in which a device hands an opened encryption to another (voter.md, "Testing the device"). */
import { sha256 } from "@noble/hashes/sha2.js";
import { equalBytes, fromHex, hex, join, utf8 } from "../protocol/bytes.ts";
import { plainCharacters } from "../protocol/code.ts";
import type { Election } from "../protocol/manifest.ts";

const HEADER = "hustings-test-2";
const CHECKSUM_SIZE = 4;

/** Above the size of the text for the widest ballot. */
export const MAX_CHALLENGE_SIZE = 64 * 1024;

function checksum({ id }: Pick<Election, "id">, body: Uint8Array): Uint8Array {
  return sha256(join([utf8("hustings/v2/test-encryption"), id, body])).subarray(0, CHECKSUM_SIZE);
}

/** Writes an encoded encryption in short groups, between which any program may break a line. */
export function writeChallenge(election: Pick<Election, "id">, body: Uint8Array): string {
  return HEADER + hex(join([body, checksum(election, body)])).replace(/.{1,8}/g, " $&");
}

/** Finds the encoded encryption in a text, link or mail. There is none if it was miscopied or is from another election. */
export function readChallenge(election: Pick<Election, "id" | "classes">, text: string): Uint8Array | undefined {
  // Mail breaks lines anywhere, and puts signs before those that it quotes.
  const plain = plainCharacters(text).replace(/[<>]/g, "");
  for (const [, digits = ""] of plain.matchAll(/hustingstest2((?:[0-9a-f]{2})+)/gi)) {
    const bytes = fromHex(digits);
    // The words that follow may begin with letters that are digits too, so the class says where the text ends.
    const { elements = 0, boxes = [] } = election.classes[bytes[0] ?? 0] ?? {};
    for (const end of [1 + 32 * (elements + boxes.length), bytes.length - CHECKSUM_SIZE]) {
      const body = bytes.subarray(0, end);
      if (equalBytes(checksum(election, body), bytes.subarray(end, end + CHECKSUM_SIZE))) return body;
    }
  }
  return undefined;
}

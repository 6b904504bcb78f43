import { join, uint } from "./bytes.ts";
import { decodeProper, type Group, type Point } from "./group.ts";
import { at } from "./lists.ts";

/** The number of bytes that one element carries. */
export const PAYLOAD_SIZE = 30;

export function embed(group: Group, payload: Uint8Array): Point {
  for (let counter = 0; counter < 2 ** 14; counter++) {
    const point = decodeProper(group, join([uint(1, 2 * (counter % 128)), payload, uint(1, counter >> 7)]));
    if (point) return point;
  }
  throw new RangeError(`no element carries this payload of ${payload.length} bytes`);
}

/** Returns the payload in an element's encoding. The identity has none. */
export function extract(element: Uint8Array): Uint8Array | undefined {
  return element.some(Boolean) ? element.subarray(1, 1 + PAYLOAD_SIZE) : undefined;
}

/** Returns Enc(message; r), for a secret r other than 0. */
export function encrypt(group: Group, key: readonly Point[], message: readonly Point[], r: bigint): Point[] {
  return [group.base.multiply(r), ...key.map((y, c) => at(message, c).add(y.multiply(r)))];
}

/** Opens a ciphertext with its revealed randomness, or returns undefined if that is not its randomness. */
export function reveal(
  group: Group,
  key: readonly Point[],
  ciphertext: readonly Point[],
  r: bigint,
): Point[] | undefined {
  if (r === 0n || !group.base.multiply(r).equals(at(ciphertext, 0))) return undefined;
  return key.map((y, c) => at(ciphertext, c + 1).subtract(y.multiply(r)));
}

/** Which boxes are mixed as one list (classes.md). */
import { sha256 } from "@noble/hashes/sha2.js";
import { join, uint, utf8 } from "../protocol/bytes.ts";
import { at } from "../protocol/lists.ts";
import type { Election } from "../protocol/manifest.ts";

/** The rows of a list that belong to one box. */
export interface Part {
  readonly box: number;
  readonly count: number;
}

export interface Stack {
  /** The index of its first box, by which entries name it. */
  readonly box: number;
  readonly width: number;
  readonly parts: Part[];
}

/** A box with so many ballots is a stack of its own. */
const LEAST_APART = 2 ** 15;

/** Returns the stacks in order, given the number of ballots in each box. */
export function stacksOf({ boxes, rules }: Election, counts: readonly number[]): Stack[] {
  const [stacks, shared] = [[] as Stack[], new Map<number, Stack>()];
  for (const [box, count] of counts.entries()) {
    const { width } = at(boxes, box).layout;
    const shares = rules.stacks && count < LEAST_APART;
    const stack = (shares ? shared.get(width) : undefined) ?? { box, width, parts: [] };
    if (stack.box === box) stacks.push(stack);
    if (shares) shared.set(width, stack);
    stack.parts.push({ box, count });
  }
  return stacks;
}

export function partitionDigest(parts: readonly Part[]): Uint8Array {
  const each = parts.flatMap(({ box, count }) => [uint(2, box), uint(4, count)]);
  return sha256(join([utf8("hustings/partition/7"), uint(2, parts.length), ...each]));
}

/** Returns the label of each of so many positions. The padding has that of the last part. */
export function labelsOf(parts: readonly Part[], positions: number): bigint[] {
  const labels = new Array<bigint>(positions).fill(BigInt(parts.length - 1));
  let start = 0;
  for (const [label, { count }] of parts.entries()) labels.fill(BigInt(label), start, (start += count));
  return labels;
}

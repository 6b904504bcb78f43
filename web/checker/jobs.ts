/** The work that runs on other threads. */
import { zip } from "../protocol/batch.ts";
import { equalBytes, split } from "../protocol/bytes.ts";
import { decodeAll, encodeAll } from "../protocol/group.ts";
import { at, generate } from "../protocol/lists.ts";
import type { Election } from "../protocol/manifest.ts";
import { suites, type SuiteName } from "../protocol/suite.ts";
import { loadWhole } from "./sheets.ts";
import { firstFalseVote, type Votes } from "./votes.ts";

/** Returns the encoding of Σ scalarᵢ·elementᵢ, or undefined if an element does not decode. */
function sum(input: { suite: SuiteName; elements: Uint8Array; scalars: readonly bigint[] }): Uint8Array | undefined {
  const { group } = suites[input.suite];
  const points = split(input.elements, 32).map((bytes) => group.decode(bytes));
  if (!points.every((point) => point !== undefined)) return undefined;
  return group.sum(zip(input.scalars, points).filter(([scalar]) => scalar !== 0n)).toBytes();
}

export interface Rows {
  readonly suite: SuiteName;
  readonly width: number;
  readonly ciphertexts: Uint8Array;
  /** Each party's checked shares of those rows, and its coefficient λ. */
  readonly parts: readonly { readonly coefficient: bigint; readonly shares: Uint8Array }[];
}

/** Returns the plaintexts of some rows (decryption.md). */
function open({ suite, width, ciphertexts, parts }: Rows): Uint8Array {
  const { group } = suites[suite];
  const masked = split(ciphertexts, 32).filter((_, i) => i % (width + 1) > 0);
  const decoded = parts.map((part) => ({ ...part, shares: decodeAll(group, part.shares, masked.length, "D3") }));
  const whole = decoded.filter(({ coefficient }) => coefficient === 1n);
  const scaled = decoded.filter(({ coefficient }) => coefficient !== 1n);
  return encodeAll(
    generate(masked.length, (i) => {
      const masks = whole.map(({ shares }) => at(shares, i));
      if (scaled.length > 0)
        masks.push(group.sum(scaled.map(({ coefficient, shares }) => [coefficient, at(shares, i)])));
      return masks.reduce((rest, mask) => rest.subtract(mask), at(decodeAll(group, at(masked, i), 1, "D2"), 0));
    }),
  );
}

/** Each class has jobs of its own, and a manifest of thousands takes seconds to read. */
let last: { readonly manifest: Uint8Array; readonly election: Election } | undefined;

function votes({ manifest, ...input }: Votes & { manifest: Uint8Array }) {
  if (!last || !equalBytes(last.manifest, manifest)) last = { manifest, election: loadWhole(manifest) };
  return firstFalseVote(last.election, input);
}

export const JOBS = { sum, open, votes };

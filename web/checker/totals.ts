import type { Shape } from "../protocol/marks.ts";
import type { ContestResult } from "../protocol/result.ts";

/** One vote, in the units that totals are kept in. */
export const VOTE = 100_000;

/** A valid paper's marks in one contest, and the number of votes that it carries. */
export interface Paper {
  readonly marks: readonly number[];
  readonly weight: bigint;
}

/** All that a rule needs to count one contest. */
export interface Contest extends Shape {
  readonly papers: readonly Paper[];
  readonly withdrawn: readonly number[];
  /** The number of members who may vote in it. */
  readonly electorate: number;
  readonly seed: Uint8Array;
}

/** What a rule makes of a contest. */
export type Outcome = Pick<ContestResult, "winners" | "quota" | "motion" | "stages">;

export function votesOf(papers: readonly Paper[]): bigint {
  return papers.reduce((votes, { weight }) => votes + weight, 0n);
}

export function formatUnits(units: number | bigint): string {
  return String(units)
    .padStart(6, "0")
    .replace(/\d{5}$/, ".$&");
}

/** Writes out totals, of which the first is that of option 1. */
export function formatTotals(totals: readonly (number | bigint)[]): Record<number, string> {
  return Object.fromEntries(totals.map((units, i) => [i + 1, formatUnits(units)]));
}

type Optional = number | string | readonly unknown[] | undefined;

/** Leaves out the fields that are 0 or empty, as the result does with its optional ones. */
export function optional<T extends Record<string, Optional>>(fields: T): Partial<T> {
  const present = Object.entries(fields).filter(([, value]) => (Array.isArray(value) ? value.length > 0 : value));
  return Object.fromEntries(present) as Partial<T>;
}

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
  /** Those who have withdrawn, or were elected elsewhere. */
  readonly absent: readonly number[];
  /** The number of members who may vote in it. */
  readonly electorate: number;
  /** The option for which the chair casts the votes that were left to them, if any. */
  readonly direction?: number;
  readonly seed: Uint8Array;
  /** For the count without limits: the stages of the real one. */
  readonly realStages?: ContestResult["stages"];
  /** In the recount for a vacancy: the options that hold a seat already, and the number of seats to fill. */
  readonly vacancy?: { readonly seated: readonly number[]; readonly seats: number };
  /** Lets a test survey, in that many steps, a contest that is small enough to explore. */
  readonly surveySteps?: number;
}

/** What a rule makes of a contest. */
export type Outcome = Pick<
  ContestResult,
  "undecided" | "tied" | "too_many_ties" | "winners" | "quota" | "motion" | "stages"
>;

export const rising = (options: Iterable<number>) => [...options].sort((a, b) => a - b);

export const sumOf = (totals: readonly bigint[]) => totals.reduce((sum, total) => sum + total, 0n);

export function votesOf(papers: readonly Paper[]): bigint {
  return papers.reduce((votes, { weight }) => votes + weight, 0n);
}

export function formatUnits(units: number | bigint, places = 5): string {
  const digits = String(units).padStart(places + 1, "0");
  return `${digits.slice(0, -places)}.${digits.slice(-places)}`;
}

/** Writes out totals, of which the first is that of option 1. */
export function formatTotals(totals: readonly (number | bigint)[], places = 5): Record<number, string> {
  return Object.fromEntries(totals.map((units, i) => [i + 1, formatUnits(units, places)]));
}

type Optional = boolean | number | string | readonly unknown[] | undefined;

/** Leaves out the fields that are 0, false or empty, as the result does with its optional ones. */
export function optional<T extends Record<string, Optional>>(fields: T): Partial<T> {
  const present = Object.entries(fields).filter(([, value]) => (Array.isArray(value) ? value.length > 0 : value));
  return Object.fromEntries(present) as Partial<T>;
}

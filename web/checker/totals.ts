import type { ContestResult } from "../protocol/result.ts";

/** One vote, in the units that totals are kept in. */
export const VOTE = 100_000;

/** What a rule makes of a contest's valid ballots. */
export type Outcome = Pick<ContestResult, "winners" | "quota" | "stages">;

export function formatUnits(units: number): string {
  return `${Math.floor(units / VOTE)}.${String(units % VOTE).padStart(5, "0")}`;
}

/** Writes out totals, of which the first is that of option 1. */
export function formatTotals(totals: readonly number[]): Record<number, string> {
  return Object.fromEntries(totals.map((units, i) => [i + 1, formatUnits(units)]));
}

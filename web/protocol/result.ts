/** The result of a count, with the fields of count.md. Options are numbered from 1. */
import { sha256 } from "@noble/hashes/sha2.js";
import { join, uint, utf8 } from "./bytes.ts";
import { levels } from "./lists.ts";
import type { Limit, Rule } from "./marks.ts";
import { leafHash, treeRoot } from "./merkle.ts";

export interface Stage {
  readonly stage: number;
  readonly surplus?: number;
  readonly excluded?: number;
  readonly excluded_together?: readonly number[];
  readonly tied?: readonly number[];
  readonly tie_broken_at?: number;
  readonly lot?: readonly number[];
  /** Each option's total, with five decimal places, or nine under Meek's rule. */
  readonly votes: Readonly<Record<number, string>>;
  readonly non_transferable?: string;
  /** Under Meek's rule and ERS97, in which it changes. */
  readonly quota?: string;
  readonly elected?: readonly number[];
  readonly seat_lot?: readonly number[];
  readonly guarded?: readonly number[];
  readonly doomed?: readonly number[];
}

export interface LimitResult extends Limit {
  /** By how much `least` was lowered, for want of candidates. */
  readonly waived?: number;
  readonly elected: number;
}

export interface MotionResult {
  readonly majority?: string;
  readonly votes_needed: number;
  readonly majority_met: boolean;
  readonly quorum?: string;
  readonly members_needed: number;
  readonly quorum_met: boolean;
  /** The votes that were left to the chair, which the totals include, and the chair's option or 0. */
  readonly chair?: { readonly votes: number; readonly direction: number };
}

/** A contest's online or paper ballots, with each option's weighted marks or first preferences as they were cast. */
export interface SetResult {
  readonly papers: number;
  readonly votes: readonly number[];
}

export interface PaperResult {
  readonly proved: SetResult;
  readonly attested: SetResult;
  /** Whether the online ballots alone have another outcome, and their winners. */
  readonly decided: boolean;
  readonly winners_without: readonly number[];
}

export interface ContestResult {
  readonly id: string;
  readonly rule: Rule;
  readonly question?: boolean;
  readonly reopen?: boolean;
  readonly without_winners_of?: readonly string[];
  readonly electorate?: number;
  readonly valid: number;
  readonly blank: number;
  readonly spoiled?: number;
  readonly short?: number;
  readonly valid_votes?: number;
  readonly seats?: number;
  readonly unfilled?: number;
  readonly reopened?: number;
  readonly undecided?: number;
  readonly tied?: readonly number[];
  readonly too_many_ties?: boolean;
  readonly withdrawn?: readonly number[];
  readonly elected_elsewhere?: readonly number[];
  readonly winners: readonly number[];
  readonly limits?: readonly LimitResult[];
  readonly without_limits?: readonly number[];
  readonly quota?: number;
  readonly motion?: MotionResult;
  readonly paper?: PaperResult;
  /** In an incomplete result, each option's weighted marks or first preferences. There is then no winner or stage. */
  readonly online_votes?: readonly number[];
  readonly stages: readonly Stage[];
  readonly seed: string;
}

/** How many of one class were on the roll at the close, claimed and voted. */
export interface Turnout {
  readonly members: number;
  readonly claims: number;
  /** Those who voted online, and those who voted on paper. */
  readonly ballots: number;
  readonly on_paper?: number;
}

export const voted = ({ ballots, on_paper = 0 }: Pick<Turnout, "ballots" | "on_paper">) => ballots + on_paper;

/** Version 1 has no `version`, `classes` or `boxes`. */
export interface Result {
  readonly version?: number;
  /** Whether the paper ballots were given up. */
  readonly incomplete?: boolean;
  readonly ballots: number;
  /** How many of the ballots were on paper. `blank`, `spoiled` and `boxes` leave those out. */
  readonly on_paper?: number;
  readonly blank: number;
  readonly spoiled: number;
  readonly classes?: readonly Turnout[];
  readonly boxes?: readonly { readonly papers: number; readonly blank: number; readonly spoiled: number }[];
  readonly contests: readonly ContestResult[];
}

/** Returns whom a stage excluded. */
export function excludedAt({ excluded, excluded_together = [] }: Stage): readonly number[] {
  return excluded ? [excluded] : excluded_together;
}

/**
 * Returns the winners of an STV count in their order of election: by stage, and within one by falling total. ERS97
 * orders equal totals by the earliest stage at which they differ. Those who are still level share a place.
 */
export function orderOfElection({ rule, stages, winners }: ContestResult): number[][] {
  const units = ({ votes }: Stage, option: number) => BigInt((votes[option] ?? "0").replace(".", ""));
  return stages.flatMap((stage, i) => {
    function precedence(a: number, b: number): number {
      const deciding = rule === "ers97" ? [stage, ...stages.slice(0, i)] : [stage];
      const first = deciding.find(({ votes }) => votes[a] !== votes[b]);
      return first ? Number(units(first, b) - units(first, a)) : 0;
    }
    return levels(stage.elected?.filter((option) => winners.includes(option)) ?? [], precedence);
  });
}

export const DIGEST_LABEL = "hustings/v2/result";

/** From this version on, the digest is that of a tree. Its first leaf is the result without its contests, which follow. */
export const FORM_IN_PARTS = 4;

export const partHash = (part: unknown) => leafHash(utf8(JSON.stringify(part)));

export const digestOfRoot = (root: Uint8Array) => sha256(join([utf8("hustings/v7/result"), root]));

/** Returns the digest that a result entry holds. From version 2 on it covers every field, in the order of the object's keys. */
export function resultDigest(result: Result): Uint8Array {
  if ((result.version ?? 1) >= FORM_IN_PARTS) {
    return digestOfRoot(treeRoot([{ ...result, contests: [] }, ...result.contests].map(partHash)));
  }
  if (result.version) return sha256(utf8(DIGEST_LABEL + JSON.stringify(result)));
  const { ballots, blank, spoiled, contests } = result;
  const units = (stage: Stage) => Object.values(stage.votes).map((total) => Number(total.replace(".", "")));
  const numbers = [ballots, blank, spoiled, contests.length].concat(
    ...contests.map((c) =>
      [c.valid, c.blank, c.quota ?? 0, c.winners.length].concat(c.winners, c.stages.length, c.stages.flatMap(units)),
    ),
  );
  return sha256(join([utf8("hustings/v1/result"), ...numbers.map((number) => uint(8, number))]));
}

/** Leaves out a lot for the order of two surpluses, which takes nobody's seat. */
export const wasInLot = ({ stages }: Pick<ContestResult, "stages">, option: number) =>
  stages.some(({ lot, surplus, seat_lot }) => (!surplus && lot?.includes(option)) || seat_lot?.includes(option));

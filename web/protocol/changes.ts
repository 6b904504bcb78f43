/** The changes to the roll, withdrawals and corrections that an election's log holds (changes.md). */
import type { Class } from "./classes.ts";
import { NO_CONTEST, type Entry } from "./entry.ts";
import type { Election } from "./manifest.ts";

/** A text that can be corrected. Without a contest it is the election's title, and without a candidate a contest's. */
export interface Place {
  /** Its index in the manifest. */
  readonly contest?: number;
  /** From 1. */
  readonly candidate?: number;
  /** Whether it is a contest's text or a candidate's statement, and not a title or a name. */
  readonly long?: boolean;
}

/** Tells whether a class's claims must count a change to the contest at an index, or to NO_CONTEST. */
export const heeds = ({ rules }: Election, own: Pick<Class, "contests">, contest: number) =>
  !rules.ownChanges || contest === NO_CONTEST || own.contests.includes(contest);

export class Changes {
  /** Each time that the officer agreed to change the roll: how many members were `added` and `struck`. */
  readonly amendments: readonly Entry<"amend">[];
  readonly withdrawals: readonly Entry<"withdraw">[];
  readonly corrections: readonly Entry<"correct">[];
  /** The withdrawals and corrections together. */
  readonly ballot: readonly Entry<"withdraw" | "correct">[];

  /** `entries` come from the log, in its order. Those of other kinds are ignored. */
  constructor(entries: readonly Entry[] = []) {
    this.amendments = entries.filter((entry) => entry.kind === "amend");
    this.withdrawals = entries.filter((entry) => entry.kind === "withdraw");
    this.corrections = entries.filter((entry) => entry.kind === "correct");
    this.ballot = entries.filter((entry) => entry.kind === "withdraw" || entry.kind === "correct");
  }

  /** Returns the candidates who have withdrawn from a contest, in rising order. */
  withdrawn(contest: number): number[] {
    const withdrawals = this.withdrawals.filter((entry) => entry.contest === contest);
    return withdrawals.map(({ candidate }) => candidate).sort((a, b) => a - b);
  }

  /** Returns the texts that have replaced the manifest's for a reader of one language. The last is the one to show. */
  history({ contest = NO_CONTEST, candidate = 0, long = false }: Place, language: string): string[] {
    return this.corrections
      .filter((entry) => entry.contest === contest && entry.candidate === candidate && entry.long === long)
      .filter((entry) => entry.language === "" || entry.language === language)
      .map(({ text }) => text);
  }
}

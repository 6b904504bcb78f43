/** Who has a seat, and who may still win one, in approval and in STV (seats.md). */
import { generate } from "../protocol/lists.ts";
import { candidatesIn, type Shape } from "../protocol/marks.ts";
import { Limits } from "./limits.ts";
import { draw } from "./lot.ts";
import type { Contest } from "./totals.ts";

/** Returns the candidates who are in the count at its start. */
export function standing(contest: Shape & Pick<Contest, "absent">): number[] {
  return generate(candidatesIn(contest), (i) => i + 1).filter((candidate) => !contest.absent.includes(candidate));
}

export class Seats {
  readonly continuing: Set<number>;
  /** In their order of election. */
  readonly elected: number[] = [];
  private readonly limits?: Limits;

  constructor(private readonly contest: Contest) {
    this.continuing = new Set(standing(contest));
    this.limits = contest.limits && new Limits(contest, standing(contest));
  }

  get open(): number {
    return (this.limits?.size ?? this.contest.seats) - this.elected.length;
  }

  /** Tells whether some possible result holds a continuing candidate. */
  mayWin(candidate: number): boolean {
    return this.limits?.allow([...this.elected, candidate], this.without([candidate])) ?? true;
  }

  /** Tells whether some possible result holds none of some continuing candidates. */
  mayLose(candidates: readonly number[]): boolean {
    return this.limits?.allow(this.elected, this.without(candidates)) ?? true;
  }

  doomed(): number[] {
    return this.boundByLimits((candidate) => !this.mayWin(candidate));
  }

  guarded(): number[] {
    return this.boundByLimits((candidate) => !this.mayLose([candidate]));
  }

  elect(candidate: number): void {
    this.continuing.delete(candidate);
    this.elected.push(candidate);
  }

  /** Elects as many of a level group as can be, in the order of a stage's lot. It returns those among whom that decided. */
  electByLot(group: readonly number[], stage: number): readonly number[] {
    for (const candidate of draw(this.contest.seed, stage, group)) {
      if (this.open > 0 && this.mayWin(candidate)) this.elect(candidate);
    }
    return group.some((candidate) => this.continuing.has(candidate)) ? group : [];
  }

  /** Returns the continuing candidates other than some. */
  without(candidates: readonly number[]): number[] {
    return [...this.continuing].filter((each) => !candidates.includes(each));
  }

  /** Returns the continuing candidates who pass a test, which it makes once for all who have the same tags. */
  private boundByLimits(test: (candidate: number) => boolean): number[] {
    const { limits } = this;
    if (!limits) return [];
    const answers = new Map<number, boolean>();
    return [...this.continuing].filter((candidate) => {
      const kind = limits.kindOf(candidate);
      if (!answers.has(kind)) answers.set(kind, test(candidate));
      return answers.get(kind);
    });
  }
}

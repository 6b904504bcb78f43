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
  /** In a recount, the options whose election takes no open seat. The candidates among them are protected. */
  readonly seated: readonly number[];
  readonly protected: readonly number[];
  readonly limits?: Limits;
  private readonly size: number;

  constructor(private readonly contest: Contest) {
    const { seated = [], seats = contest.seats } = contest.vacancy ?? {};
    this.continuing = new Set(standing(contest));
    this.seated = seated;
    this.protected = seated.filter((option) => option <= candidatesIn(contest));
    this.limits = contest.limits && new Limits({ ...contest, seats: seated.length + seats }, this.without([]), seated);
    this.size = this.limits?.size ?? seated.length + seats;
  }

  copy(): Seats {
    return Object.assign(new Seats(this.contest), { continuing: new Set(this.continuing), elected: [...this.elected] });
  }

  get open(): number {
    return this.size - this.held.length;
  }

  /** The options that hold a seat. */
  get held(): number[] {
    return [...this.seated, ...this.elected.filter((option) => !this.seated.includes(option))];
  }

  /** Tells whether some possible result holds a continuing candidate. */
  mayWin(candidate: number): boolean {
    return this.limits?.allow([...this.held, candidate], this.without([candidate])) ?? true;
  }

  /** Tells whether some possible result holds none of some continuing candidates. */
  mayLose(candidates: readonly number[]): boolean {
    return this.limits?.allow(this.held, this.without(candidates)) ?? true;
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

  /** Returns the continuing candidates who are not protected, other than some. */
  without(candidates: readonly number[]): number[] {
    const out = new Set([...candidates, ...this.protected]);
    return [...this.continuing].filter((each) => !out.has(each));
  }

  /** Returns the continuing candidates who pass a test, which it makes once for all who have the same tags. */
  private boundByLimits(test: (candidate: number) => boolean): number[] {
    const { limits } = this;
    if (!limits) return [];
    const answers = new Map<number, boolean>();
    return this.without([]).filter((candidate) => {
      const kind = limits.kindOf(candidate);
      if (!answers.has(kind)) answers.set(kind, test(candidate));
      return answers.get(kind);
    });
  }
}

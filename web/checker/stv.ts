/** What the three STV rules share: the end of a stage, ties, and the choice of whom to exclude (stv.md). */
import { at, generate, levels } from "../protocol/lists.ts";
import { candidatesIn } from "../protocol/marks.ts";
import type { Stage } from "../protocol/result.ts";
import { draw } from "./lot.ts";
import { Seats } from "./seats.ts";
import {
  formatTotals,
  formatUnits,
  optional,
  rising,
  sumOf,
  votesOf,
  type Contest,
  type Outcome,
  type Paper,
} from "./totals.ts";

/** Whom a stage chose for its surplus or its exclusion, and how any tie for that was settled. */
export interface Choice extends Pick<Stage, "tied" | "tie_broken_at" | "lot"> {
  readonly chosen: readonly number[];
}

/** Under `declare_ties`, how a count goes on at its forks. */
export interface Course {
  /** Whom it takes at the next forks. It uses these up. Only a survey takes several at once. */
  readonly choices: (readonly number[])[];
  /** Whether it then takes the lowest number each time, or stops. */
  readonly goesOn?: boolean;
  readonly isSurvey?: boolean;
}

/** Why a stage took place. */
export type Cause = Pick<Stage, "surplus" | "excluded" | "excluded_together" | "tied" | "tie_broken_at" | "lot">;

export function exclusion({ chosen, ...tie }: Choice): Cause {
  return { ...(chosen.length === 1 ? { excluded: chosen[0] } : { excluded_together: rising(chosen) }), ...tie };
}

export const highest = (a: bigint, b: bigint) => (a > b ? a : b);
export const lowest = (a: bigint, b: bigint) => (a < b ? a : b);

/** Joins papers that have the same ranking, and puts the copies of "Re-open nominations" in that option's place. */
export function joinPapers(papers: readonly Paper[], copies: readonly number[]): Paper[] {
  const joined = new Map<string, Paper>();
  for (const { marks, weight } of papers) {
    joined.set(marks.join(), {
      marks: marks.flatMap((mark) => (mark === copies[0] ? copies : mark)),
      weight: weight + (joined.get(marks.join())?.weight ?? 0n),
    });
  }
  return [...joined.values()];
}

export abstract class StvCount {
  /** The decimal places of a total. */
  protected abstract readonly places: number;
  /** Whether a lot decides among more level candidates than there are open seats, or the count goes on. */
  protected readonly drawsForLastSeats: boolean = true;
  readonly seats: Seats;
  readonly papers: readonly Paper[];
  /** Each option's total as it now stands, from option 1. */
  protected totals: bigint[];
  /** The totals after each stage so far. */
  protected readonly history: (readonly bigint[])[] = [];
  protected quota = 0n;
  /** The quota at each of those stages. */
  private readonly quotas: bigint[] = [];
  /** In a survey, the number of stages before its first fork, and before its latest leap. */
  protected readonly beforeFork: number = Infinity;
  protected readonly beforeLeap: number = 0;
  /** The doomed candidates who await their exclusion. */
  private readonly doomed: number[] = [];
  private readonly guarded = new Set<number>();
  private readonly copies: readonly number[];
  private readonly stages: Stage[] = [];
  /** Those who are tied for the open seats, once that has been declared. */
  private tied: readonly number[] = [];
  /** Those among whom the course gives no choice, once the count has come to them. */
  fork: readonly number[] = [];

  constructor(
    protected readonly contest: Contest,
    protected readonly course?: Course,
  ) {
    const candidates = candidatesIn(contest);
    this.copies = generate(contest.reopen ? contest.seats : 0, (i) => candidates + 1 + i);
    this.seats = new Seats(contest);
    this.papers = joinPapers(contest.papers, this.copies);
    this.totals = generate(candidates + this.copies.length, () => 0n);
    this.bringNextCopy();
  }

  /** Counts the first stage, or the next one, and ends it with `endStage`. */
  protected abstract firstStage(): void;
  protected abstract nextStage(): void;

  /** Returns the quota as a stage records it, if the rule lets it change. */
  protected abstract stageQuota(): string | undefined;

  count(): Outcome {
    this.firstStage();
    this.countOn();
    if (this.seats.protected.length > 0 && this.fork.length === 0) this.electLast(this.seats.protected);
    return this.outcome();
  }

  private countOn(): void {
    while (this.seats.open > 0 && this.seats.continuing.size > 0 && this.tied.length + this.fork.length === 0) {
      this.nextStage();
    }
  }

  /** Returns a copy of this count, which has gone on from its fork in one way. */
  resume(choice: readonly number[]): this {
    const next = Object.create(Object.getPrototypeOf(this) as object) as this;
    Object.assign(next, this, this.copyOfState(), {
      course: { ...this.course, choices: [choice] },
      fork: [],
      beforeFork: Math.min(this.beforeFork, this.stages.length),
      beforeLeap: choice.length > 1 ? this.stages.length : this.beforeLeap,
    });
    next.countOn();
    return next;
  }

  /** Copies the fields that a count without limits changes in place. */
  protected copyOfState(): object {
    const { seats, totals, history, quotas, stages } = this;
    return {
      seats: seats.copy(),
      totals: [...totals],
      history: [...history],
      quotas: [...quotas],
      stages: [...stages],
    };
  }

  /** Lists all that the rest of the count depends on, at a fork. */
  position(): unknown[] {
    return [rising(this.seats.continuing), rising(this.seats.elected), this.fork];
  }

  /** In units of 0.00001, more than the order of earlier exclusions can change a total by rounding. */
  protected get slack(): bigint {
    if (this.contest.rule !== "meek" || !this.course?.isSurvey) return 0n;
    return BigInt(100 + this.contest.options) + votesOf(this.papers) / 1000n;
  }

  /** Returns the figures of a stage as a survey sees them, cut to five decimal places. */
  standings(stage = this.history.length) {
    const unit = 10n ** BigInt(this.places - 5);
    const total = (option: number) => at(at(this.history, stage - 1), option - 1) / unit;
    const quota = at(this.quotas, stage - 1) / unit;
    return { total, quota, slack: this.slack };
  }

  outcome(): Outcome {
    const winners = rising(this.seats.held.filter((option) => !this.copies.includes(option)));
    return {
      ...(this.tied.length > 0 && { undecided: this.seats.open, tied: this.tied }),
      winners,
      stages: this.stages,
    };
  }

  protected get vote(): bigint {
    return 10n ** BigInt(this.places);
  }

  protected total(option: number): bigint {
    return at(this.totals, option - 1);
  }

  /** Orders candidates for their election. */
  protected precedence(a: number, b: number): number {
    return Number(this.total(b) - this.total(a));
  }

  /** Tells whether a total is enough to be elected, once all who have more have had their turn. */
  protected qualifies(total: bigint): boolean {
    return total >= this.quota;
  }

  /** Returns the field, without some continuing candidates. */
  field(without: readonly number[] = []): number {
    const rest = this.seats.without(without);
    return rest.some((option) => this.copies.includes(option)) ? rest.length - 1 + this.seats.open : rest.length;
  }

  protected unguarded(): number[] {
    return rising(this.seats.without([...this.guarded]));
  }

  /** Hands over the doomed for their exclusion, if there are any. */
  protected takeDoomed(): Choice | undefined {
    return this.doomed.length > 0 ? { chosen: this.doomed.splice(0) } : undefined;
  }

  /**
   * Chooses one of some candidates who are tied. It looks at the given `stages` in turn, and then draws a lot or follows
   * the course. It returns nothing if that has run out.
   */
  protected settle(tied: readonly number[], extreme: typeof lowest, stages: readonly number[]): Choice | undefined {
    if (tied.length === 1) return { chosen: tied };
    let left = tied;
    for (const stage of stages) {
      left = this.extremes(left, extreme, at(this.history, stage - 1));
      if (left.length === 1) return { chosen: left, tied, tie_broken_at: stage };
    }
    if (!this.course)
      return { chosen: draw(this.contest.seed, this.ticketsFor(left), left).slice(0, 1), tied, lot: left };
    const taken = this.course.choices.shift();
    if (taken || this.course.goesOn) return { chosen: taken ?? left.slice(0, 1), tied };
    this.fork = left;
    return undefined;
  }

  /** Returns the stage whose tickets a lot takes. */
  private ticketsFor(drawn: readonly number[]): number {
    const { realStages = [] } = this.contest;
    const shared = realStages.map(({ lot = [] }) => lot.filter((each) => drawn.includes(each)).length);
    const nearest = shared.lastIndexOf(Math.max(2, ...shared));
    return (nearest < 0 ? this.stages.length : nearest) + 1;
  }

  /** Chooses whom to exclude of those at the bottom. It returns nothing if their tie ends the count instead. */
  protected chooseLosers(bottom: readonly number[], stages: readonly number[]): Choice | undefined {
    const unwanted = this.unwanted(bottom);
    const tied = unwanted.length > 0 ? unwanted : bottom;
    if (this.course && tied.length > 1) {
      const voteless = tied.every((each) => this.total(each) === 0n);
      if (unwanted.length > 0 || (voteless && this.field(tied) >= this.seats.open)) return { chosen: tied };
      if (voteless || this.isForLastSeats(tied)) {
        this.declare(tied);
        return undefined;
      }
    }
    const choice = this.settle(tied, lowest, stages);
    // Only an older record draws a lot under `declare_ties`.
    if (!choice?.lot || !this.contest.declare_ties || !this.isForLastSeats(choice.lot)) return choice;
    this.declare(choice.lot);
    return undefined;
  }

  /** Returns those in a tie with "Re-open nominations" whom no paper prefers to it. */
  private unwanted(tied: readonly number[]): number[] {
    const copy = this.nextCopy;
    if (this.contest.older?.drawsTies || !tied.includes(copy)) return [];
    const prefers = ({ marks }: Paper, option: number) =>
      marks.find((mark) => mark === option || mark === copy) === option;
    return tied.filter((option) => option !== copy && !this.papers.some((paper) => prefers(paper, option)));
  }

  private isForLastSeats(tied: readonly number[]): boolean {
    return tied.length === this.seats.without([]).length || this.field() === this.seats.open + 1;
  }

  /** Returns those of some candidates who have the highest or the lowest total. */
  protected extremes(among: readonly number[], extreme: typeof lowest, totals: readonly bigint[] = this.totals) {
    const best = among.map((option) => at(totals, option - 1)).reduce(extreme);
    return rising(among.filter((option) => totals[option - 1] === best));
  }

  /** Takes the chosen out of the continuing candidates. */
  protected exclude({ chosen }: Choice): void {
    for (const candidate of chosen) this.seats.continuing.delete(candidate);
  }

  /** Ends a stage whose exclusion fills the seats, with no paper moved. It returns false if the count must go on. */
  protected endUnopposed(cause: Cause): boolean {
    if (this.field() > this.seats.open) return false;
    const before = this.seats.elected.length;
    this.electTheRest();
    this.record(cause, before, {});
    return true;
  }

  protected endStage(cause: Cause): void {
    const before = this.seats.elected.length;
    this.history.push([...this.totals]);
    this.quotas.push(this.quota);
    const seat_lot = this.electQualified();
    if (this.seats.open === 0 || this.tied.length > 0) {
      this.record(cause, before, { seat_lot });
      return;
    }
    if (this.seats.elected.slice(before).some((option) => this.copies.includes(option))) this.bringNextCopy();

    const doomed = rising(this.seats.doomed());
    for (const candidate of doomed) this.seats.continuing.delete(candidate);
    this.doomed.push(...doomed);
    if (this.field() <= this.seats.open) this.electTheRest();

    const guarded = rising(this.seats.guarded().filter((candidate) => !this.guarded.has(candidate)));
    for (const candidate of guarded) this.guarded.add(candidate);
    this.record(cause, before, { seat_lot, guarded, doomed });
  }

  /** Elects those who qualify, and returns those among whom a lot decided that. */
  private electQualified(): number[] {
    const drawn: number[] = [];
    for (const group of levels(this.seats.continuing, (a, b) => this.precedence(a, b))) {
      if (this.seats.open === 0) break;
      if (!this.qualifies(this.total(at(group, 0)))) break;
      const { seated } = this.seats;
      const possible = group.filter((option) => !seated.includes(option) && this.seats.mayWin(option));
      for (const option of group.filter((each) => seated.includes(each))) this.seats.elect(option);
      if (possible.length > this.seats.open && this.course) this.tied = rising(possible);
      if (possible.length > this.seats.open && (this.course || !this.drawsForLastSeats)) break;
      drawn.push(...this.seats.electByLot(possible, this.stages.length + 1));
    }
    return rising(drawn);
  }

  /** The first copy of "Re-open nominations" that has not been elected, or 0. */
  get nextCopy(): number {
    return this.copies.find((copy) => !this.seats.elected.includes(copy)) ?? 0;
  }

  private bringNextCopy(): void {
    if (this.nextCopy) this.seats.continuing.add(this.nextCopy);
  }

  private electTheRest(): void {
    for (const option of this.seats.continuing) {
      this.seats.elect(option);
      // The loop reaches a copy that is added while it runs.
      if (this.copies.includes(option) && this.seats.open > 0) this.bringNextCopy();
    }
  }

  private declare(tied: readonly number[]): void {
    this.electLast(this.seats.without(tied));
    this.tied = tied;
  }

  /** Adds to the last stage's elected those of some candidates who have no seat yet. */
  electLast(candidates: readonly number[]): void {
    const clear = candidates.filter((each) => !this.seats.elected.includes(each));
    for (const candidate of clear) this.seats.elect(candidate);
    const { elected = [], seat_lot, ...last } = at(this.stages, this.stages.length - 1);
    this.stages[this.stages.length - 1] = {
      ...last,
      ...optional({ elected: rising([...elected, ...clear]), seat_lot }),
    };
  }

  /** `before` is the number who had been elected when the stage began. */
  private record(cause: Cause, before: number, events: Pick<Stage, "seat_lot" | "guarded" | "doomed">): void {
    const gone = this.vote * votesOf(this.papers) - sumOf(this.totals);
    this.stages.push({
      stage: this.stages.length + 1,
      ...cause,
      votes: formatTotals(this.totals, this.places),
      ...optional({
        non_transferable: gone > 0n ? formatUnits(gone, this.places) : "",
        quota: this.stageQuota(),
        elected: rising(this.seats.elected.slice(before)),
        ...events,
      }),
    });
  }
}

/** The Electoral Reform Society's rules of 1997 (stv.md). Totals have five decimal places, of which three are always 0. */
import { at } from "../protocol/lists.ts";
import { PileCount, type ValuedPaper } from "./piles.ts";
import { exclusion, highest, lowest, type Cause, type Choice } from "./stv.ts";
import { formatUnits, rising, sumOf, votesOf } from "./totals.ts";

const HUNDREDTH = 1000n;

export class Ers97Count extends PileCount {
  protected override readonly drawsForLastSeats = false;
  /** The latest exclusion: whom it names, and their papers that have yet to move. */
  private excluded: readonly number[] = [];
  private waiting: { holder: number; paper: ValuedPaper }[] = [];

  protected stageQuota(): string {
    return formatUnits(this.quota);
  }

  protected inOrderForTies(stages: number[]): number[] {
    return stages.slice(0, this.beforeFork);
  }

  override position(): unknown[] {
    const leads = (option: number) =>
      this.totals.filter((each) => each > this.total(option)).length < this.contest.seats;
    const leaders = this.seats.elected.length > 0 ? rising(this.aboveQuota()) : this.holders().filter(leads);
    return [...super.position(), ...leaders.map((each) => this.describePile(each, true))];
  }

  protected override precedence(a: number, b: number): number {
    const earlier = this.course ? [] : this.history;
    const first = [this.totals, ...earlier].find((totals) => totals[a - 1] !== totals[b - 1]);
    return first ? Number(at(first, b - 1) - at(first, a - 1)) : 0;
  }

  protected override qualifies(total: bigint): boolean {
    const { elected } = this.seats;
    const active = sumOf(this.totals) - sumOf(elected.map((each) => lowest(this.quota, this.total(each))));
    const enough = total >= this.quota || total * BigInt(this.contest.seats - elected.length + 1) >= active;
    return total > 0n && enough;
  }

  protected override endStage(cause: Cause): void {
    if (this.seats.elected.length === 0) {
      const divisor = HUNDREDTH * BigInt(this.contest.seats + 1);
      this.quota = HUNDREDTH * ((sumOf(this.totals) + divisor - 1n) / divisor);
    }
    super.endStage(cause);
  }

  protected firstStage(): void {
    this.dealFirstPreferences();
    this.endStage({});
  }

  protected nextStage(): void {
    if (this.waiting.length > 0) {
      this.moveBatch(exclusion({ chosen: this.excluded }));
      return;
    }
    const certain = this.takeDoomed() ?? this.hopeless();
    if (!certain && this.aboveQuota().length > 0) this.moveSurplus();
    else this.beginExclusion(certain ?? this.pickLowest());
  }

  /**
   * Returns the most candidates at the bottom who, with every surplus, could not overtake the next. In an older
   * record, surpluses wait only if they could not change who is last, either.
   */
  private hopeless(): Choice | undefined {
    const order = this.unguarded().sort((a, b) => Number(this.total(a) - this.total(b)));
    const totals = order.map((candidate) => this.total(candidate));
    const surpluses = sumOf(this.aboveQuota().map((each) => this.total(each) - this.quota));
    if (this.contest.older?.surplusFirst && surpluses > at(totals, 1) - at(totals, 0)) return undefined;
    let behind = sumOf(totals) + surpluses;
    for (let k = order.length - 1; k >= 1; k--) {
      behind -= at(totals, k);
      if (behind > at(totals, k) || totals[k - 1] === totals[k]) continue;
      const chosen = order.slice(0, k);
      if (k === 1 || (this.field(chosen) >= this.seats.open && this.seats.mayLose(chosen))) return { chosen };
    }
    return undefined;
  }

  private moveSurplus(): void {
    const cause = this.pickSurplus();
    if (!cause) return;
    const surplus = this.total(cause.surplus) - this.quota;
    const pile = this.takePile(cause.surplus);
    const last = at(pile, pile.length - 1);
    const moving = pile.filter((paper) => paper.stage === last.stage && this.nextChoice(paper));
    const votes = votesOf(moving);
    const value = votes * last.value > surplus ? HUNDREDTH * (surplus / votes / HUNDREDTH) : last.value;
    if (value > 0n) for (const paper of moving) this.transfer(paper, value);
    this.totals[cause.surplus - 1] = this.quota;
    this.endStage(cause);
  }

  private beginExclusion(choice?: Choice): void {
    if (!choice) return;
    this.exclude(choice);
    if (this.endUnopposed(exclusion(choice))) return;
    this.excluded = choice.chosen;
    this.waiting = choice.chosen.flatMap((holder) => this.takePile(holder).map((paper) => ({ holder, paper })));
    this.moveBatch(exclusion(choice));
  }

  private moveBatch(cause: Cause): void {
    const value = this.waiting.map(({ paper }) => paper.value).reduce(highest, 0n);
    for (const { holder, paper } of this.waiting.filter(({ paper }) => paper.value === value)) {
      this.totals[holder - 1] = this.total(holder) - value * paper.weight;
      this.transfer(paper, value);
    }
    this.waiting = this.waiting.filter(({ paper }) => paper.value !== value);
    this.endStage(cause);
  }
}

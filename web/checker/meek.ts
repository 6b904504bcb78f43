/** The Proportional Representation Foundation's reference Meek rule (stv.md). */
import { exclusion, highest, joinPapers, lowest, StvCount, type Cause, type Choice } from "./stv.ts";
import { formatUnits, sumOf, type Paper } from "./totals.ts";

/** A surplus below this, 0.000001 vote, is left where it is. */
const NEGLIGIBLE = 1000n;

const divideUp = (a: bigint, b: bigint) => (a + b - 1n) / b;

export class MeekCount extends StvCount {
  protected readonly places = 9;
  /** The keep factors of the elected, once they are no longer 1. */
  private readonly kept = new Map<number, bigint>();
  /** Whether the last stage ended because somebody had reached the quota. */
  private reached = false;

  protected stageQuota(): string {
    return formatUnits(this.quota, this.places);
  }

  protected override copyOfState(): object {
    return { ...super.copyOfState(), kept: new Map(this.kept) };
  }

  protected firstStage(): void {
    this.iterate({});
  }

  protected nextStage(): void {
    const doomed = this.takeDoomed();
    if (!doomed && this.reached) {
      this.iterate({});
      return;
    }
    const choice = doomed ?? this.pickLowest();
    if (!choice) return;
    this.exclude(choice);
    if (this.endUnopposed(exclusion(choice))) return;
    this.iterate(exclusion(choice));
  }

  private pickLowest(): Choice | undefined {
    const unguarded = this.unguarded();
    const bottom =
      unguarded.map((candidate) => this.total(candidate)).reduce(lowest) + this.surplus() + this.slack * 10_000n;
    const tied = unguarded.filter((candidate) => this.total(candidate) <= bottom);
    return this.chooseLosers(tied, []);
  }

  private surplus(): bigint {
    return highest(0n, sumOf(this.seats.elected.map((candidate) => this.total(candidate) - this.quota)));
  }

  private iterate(cause: Cause): void {
    const routes = this.routes();
    let before: bigint | undefined;
    for (;;) {
      this.distribute(routes);
      this.quota = sumOf(this.totals) / BigInt(this.contest.seats + 1) + 1n;
      this.reached = [...this.seats.continuing].some((candidate) => this.total(candidate) >= this.quota);
      const surplus = this.surplus();
      if (this.reached || surplus < NEGLIGIBLE || (before !== undefined && surplus >= before)) break;
      before = surplus;
      this.updateKeepFactors();
    }
    this.endStage(cause);
  }

  /** Cuts each paper down to the options that can take some of its value, and joins those that are then alike. */
  private routes(): Paper[] {
    const elected = new Set(this.seats.elected);
    const cut = this.papers.map(({ marks, weight }) => {
      const end = marks.findIndex((mark) => this.seats.continuing.has(mark));
      return { marks: marks.filter((mark, i) => i === end || (elected.has(mark) && (end < 0 || i < end))), weight };
    });
    return joinPapers(cut, []);
  }

  private distribute(routes: readonly Paper[]): void {
    const { vote } = this;
    const inCount = [...this.seats.continuing, ...this.seats.elected];
    const factors = new Map(inCount.map((candidate) => [candidate, this.kept.get(candidate) ?? vote]));
    this.totals = this.totals.map(() => 0n);
    for (const { marks, weight } of routes) {
      let value = vote;
      for (const candidate of marks) {
        const taken = divideUp(value * (factors.get(candidate) ?? 0n), vote);
        this.totals[candidate - 1] = this.total(candidate) + taken * weight;
        value -= taken;
        if (value === 0n) break;
      }
    }
  }

  private updateKeepFactors(): void {
    const { vote } = this;
    for (const candidate of this.seats.elected) {
      const total = this.total(candidate);
      const product = divideUp((this.kept.get(candidate) ?? vote) * this.quota, vote);
      this.kept.set(candidate, total === 0n ? vote : lowest(vote, divideUp(product * vote, total)));
    }
  }
}

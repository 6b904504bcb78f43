/** Scottish STV (stv.md). */
import { at, levels } from "../protocol/lists.ts";
import { PileCount } from "./piles.ts";
import { exclusion, type Choice } from "./stv.ts";
import { votesOf, type Outcome } from "./totals.ts";

export class ScottishCount extends PileCount {
  override outcome(): Outcome {
    return { ...super.outcome(), quota: Number(this.quota / this.vote) };
  }

  protected stageQuota(): undefined {
    return undefined;
  }

  protected inOrderForTies(stages: number[]): number[] {
    return stages.slice(this.beforeLeap).reverse();
  }

  override position(): unknown[] {
    const latestFirst = this.history.slice(this.beforeLeap).reverse();
    const byPast = (a: number, b: number) => {
      const totals = latestFirst.find((each) => each[a - 1] !== each[b - 1]);
      return totals ? Number(at(totals, a - 1) - at(totals, b - 1)) : 0;
    };
    return [...super.position(), ...levels(this.holders(), byPast)];
  }

  protected firstStage(): void {
    this.quota = this.vote * (votesOf(this.papers) / BigInt(this.contest.seats + 1) + 1n);
    this.dealFirstPreferences();
    this.endStage({});
  }

  protected nextStage(): void {
    const doomed = this.takeDoomed();
    if (!doomed && this.aboveQuota().length > 0) this.moveSurplus();
    else this.moveExcluded(doomed ?? this.pickLowest());
  }

  private moveSurplus(): void {
    const cause = this.pickSurplus();
    if (!cause) return;
    const total = this.total(cause.surplus);
    for (const paper of this.takePile(cause.surplus))
      this.transfer(paper, ((total - this.quota) * paper.value) / total);
    this.totals[cause.surplus - 1] = this.quota;
    this.endStage(cause);
  }

  private moveExcluded(choice?: Choice): void {
    if (!choice) return;
    this.exclude(choice);
    for (const candidate of choice.chosen) {
      for (const paper of this.takePile(candidate)) this.transfer(paper, paper.value);
      this.totals[candidate - 1] = 0n;
    }
    this.endStage(exclusion(choice));
  }
}

/** What Scottish STV and ERS97 share: each paper lies in one candidate's pile, and moves from pile to pile. */
import { at, generate } from "../protocol/lists.ts";
import { highest, lowest, StvCount, type Choice } from "./stv.ts";
import { rising, type Paper } from "./totals.ts";

export interface ValuedPaper extends Paper {
  /** What each of its votes is still worth, in units. */
  readonly value: bigint;
  /** The stage at which it came to its pile. */
  readonly stage: number;
}

export abstract class PileCount extends StvCount {
  protected readonly places = 5;
  private readonly piles: ValuedPaper[][] = this.totals.map(() => []);

  /** Puts the stages before the last in the order in which they settle a tie. */
  protected abstract inOrderForTies(stages: number[]): number[];

  protected override copyOfState(): object {
    return { ...super.copyOfState(), piles: this.piles.map((pile) => [...pile]) };
  }

  override position(): unknown[] {
    return [...super.position(), this.quota, this.totals, ...this.holders().map((each) => this.describePile(each))];
  }

  /** Returns those whose papers may yet move. */
  protected holders(): number[] {
    return rising([...this.seats.continuing, ...this.aboveQuota()]);
  }

  /** Lists the papers that have a value in a candidate's pile, or in only its last batch. */
  protected describePile(candidate: number, lastBatch = false): string[] {
    const pile = at(this.piles, candidate - 1);
    const papers = pile.filter(({ value, stage }) => value > 0n && (!lastBatch || stage === pile.at(-1)?.stage));
    return papers.map(({ marks, value }) => `${marks.join(" ")}=${value}`).sort();
  }

  protected dealFirstPreferences(): void {
    for (const paper of this.papers) this.transfer(paper, this.vote);
  }

  protected nextChoice({ marks }: Paper): number | undefined {
    return marks.find((option) => this.seats.continuing.has(option));
  }

  /** Gives a paper to its next continuing choice, if it has one. */
  protected transfer(paper: Paper, value: bigint): void {
    const next = this.nextChoice(paper);
    if (next === undefined) return;
    at(this.piles, next - 1).push({ ...paper, value, stage: this.history.length + 1 });
    this.totals[next - 1] = this.total(next) + value * paper.weight;
  }

  /** Empties a candidate's pile, and returns its papers. Their total does not change. */
  protected takePile(candidate: number): ValuedPaper[] {
    return at(this.piles, candidate - 1).splice(0);
  }

  private earlierStages(): number[] {
    return this.inOrderForTies(generate(this.history.length - 1, (i) => i + 1));
  }

  protected pickLowest(): Choice | undefined {
    return this.chooseLosers(this.extremes(this.unguarded(), lowest), this.earlierStages());
  }

  protected aboveQuota(): number[] {
    return this.seats.elected.filter((candidate) => this.total(candidate) > this.quota);
  }

  /** Returns the largest surplus's holder, and the stage's account of that choice. */
  protected pickSurplus() {
    const choice = this.settle(this.extremes(this.aboveQuota(), highest), highest, this.earlierStages());
    if (!choice) return undefined;
    const { chosen, ...tie } = choice;
    return { surplus: at(chosen, 0), ...tie };
  }
}

/** Scottish STV (count.md). Totals are exact, since 2³² votes are fewer than 2⁵³ units. */
import { at, generate } from "../protocol/lists.ts";
import type { Shape } from "../protocol/marks.ts";
import type { Stage } from "../protocol/result.ts";
import { draw } from "./lot.ts";
import { formatTotals, formatUnits, VOTE, type Outcome } from "./totals.ts";

interface Paper {
  readonly ranking: readonly number[];
  readonly value: number;
}

interface Pile {
  readonly candidate: number;
  readonly papers: Paper[];
  total: number;
  /** The total after each stage so far. */
  readonly history: number[];
  state: "continuing" | "elected" | "excluded";
}

/** Picks the highest or lowest pile. A tie goes back through the stages, and then to the lot. */
function pick(piles: readonly Pile[], extreme: typeof Math.max, seed: Uint8Array, stage: number) {
  let tied = piles;
  for (let earlier = stage - 2; earlier >= 0 && tied.length > 1; earlier--) {
    const best = extreme(...tied.map(({ history }) => at(history, earlier)));
    tied = tied.filter(({ history }) => history[earlier] === best);
  }
  const lot = tied.map(({ candidate }) => candidate);
  return { candidate: at(draw(seed, stage, lot), 0), ...(lot.length > 1 && { lot }) };
}

export function countStv(
  { options, seats }: Shape,
  ballots: readonly (readonly number[])[],
  seed: Uint8Array,
): Outcome {
  const quota = Math.floor(ballots.length / (seats + 1)) + 1;
  const piles = generate(options, (i): Pile => ({
    candidate: i + 1,
    papers: [],
    total: 0,
    history: [],
    state: "continuing",
  }));
  const inState = (state: Pile["state"]) => piles.filter((pile) => pile.state === state);
  const stages: Stage[] = [];

  function transfer(paper: Paper): void {
    const next = paper.ranking.find((candidate) => at(piles, candidate - 1).state === "continuing");
    if (next === undefined) return;
    const pile = at(piles, next - 1);
    pile.papers.push(paper);
    pile.total += paper.value;
  }

  function endStage(cause: Pick<Stage, "surplus" | "excluded" | "lot">): void {
    for (const pile of piles) pile.history.push(pile.total);
    const continuing = inState("continuing");
    const all = continuing.length + inState("elected").length === seats;
    const elected = continuing.filter(({ total }) => all || total >= quota * VOTE);
    for (const pile of elected) pile.state = "elected";
    const totals = piles.map(({ total }) => total);
    const gone = totals.reduce((left, total) => left - total, ballots.length * VOTE);
    stages.push({
      stage: stages.length + 1,
      ...cause,
      votes: formatTotals(totals),
      ...(elected.length > 0 && { elected: elected.map(({ candidate }) => candidate) }),
      ...(gone > 0 && { non_transferable: formatUnits(gone) }),
    });
  }

  function transferSurplus(above: readonly Pile[]): void {
    const { candidate, ...lot } = pick(above, Math.max, seed, stages.length + 1);
    const pile = at(piles, candidate - 1);
    const [surplus, total] = [BigInt(pile.total - quota * VOTE), BigInt(pile.total)];
    for (const { ranking, value } of pile.papers.splice(0)) {
      transfer({ ranking, value: Number((surplus * BigInt(value)) / total) });
    }
    pile.total = quota * VOTE;
    endStage({ surplus: candidate, ...lot });
  }

  function excludeLowest(): void {
    const { candidate, ...lot } = pick(inState("continuing"), Math.min, seed, stages.length + 1);
    const pile = at(piles, candidate - 1);
    pile.state = "excluded";
    pile.papers.splice(0).forEach(transfer);
    pile.total = 0;
    endStage({ excluded: candidate, ...lot });
  }

  for (const ranking of ballots) transfer({ ranking, value: VOTE });
  endStage({});
  while (inState("elected").length < seats) {
    const above = inState("elected").filter(({ total }) => total > quota * VOTE);
    if (above.length > 0) transferSurplus(above);
    else excludeLowest();
  }
  return { winners: inState("elected").map(({ candidate }) => candidate), quota, stages };
}

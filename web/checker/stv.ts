/** Scottish STV (count.md). */
import { at, generate } from "../protocol/lists.ts";
import type { Stage } from "../protocol/result.ts";
import { draw } from "./lot.ts";
import {
  formatTotals,
  formatUnits,
  optional,
  VOTE,
  votesOf,
  type Contest,
  type Outcome,
  type Paper,
} from "./totals.ts";

interface ValuedPaper extends Paper {
  /** What each of its votes is still worth, in units. */
  readonly value: bigint;
}

interface Pile {
  readonly candidate: number;
  readonly papers: ValuedPaper[];
  total: bigint;
  /** The total after each stage so far. */
  readonly history: bigint[];
  state: "continuing" | "elected" | "excluded";
}

const highest = (a: bigint, b: bigint) => (a > b ? a : b);
const lowest = (a: bigint, b: bigint) => (a < b ? a : b);
const candidates = (piles: readonly Pile[]) => piles.map(({ candidate }) => candidate);

/** Picks the highest or lowest pile for a stage. A tie goes back through the stages, and then to the lot. */
function pick(piles: readonly Pile[], extreme: typeof highest, seed: Uint8Array, stage: number) {
  function level(among: readonly Pile[], earlier: number): Pile[] {
    const best = among.map(({ history }) => at(history, earlier - 1)).reduce(extreme);
    return among.filter(({ history }) => history[earlier - 1] === best);
  }
  let left = level(piles, stage - 1);
  if (left.length === 1) return { candidate: at(left, 0).candidate };
  const tied = candidates(left);
  for (let earlier = stage - 2; earlier >= 1; earlier--) {
    left = level(left, earlier);
    if (left.length === 1) return { candidate: at(left, 0).candidate, tied, tie_broken_at: earlier };
  }
  return { candidate: at(draw(seed, stage, candidates(left)), 0), tied, lot: candidates(left) };
}

export function countStv({ options, seats, papers, withdrawn, seed }: Contest): Outcome {
  const [unit, votes] = [BigInt(VOTE), votesOf(papers)];
  const quota = unit * (votes / BigInt(seats + 1) + 1n);
  const piles = generate(options, (i): Pile => {
    const state = withdrawn.includes(i + 1) ? "excluded" : "continuing";
    return { candidate: i + 1, papers: [], total: 0n, history: [], state };
  });
  const inState = (state: Pile["state"]) => piles.filter((pile) => pile.state === state);
  const stages: Stage[] = [];

  function transfer(paper: ValuedPaper): void {
    const next = paper.marks.find((candidate) => at(piles, candidate - 1).state === "continuing");
    if (next === undefined) return;
    const pile = at(piles, next - 1);
    pile.papers.push(paper);
    pile.total += paper.value * paper.weight;
  }

  function endStage(cause: Omit<Stage, "stage" | "votes">): void {
    for (const pile of piles) pile.history.push(pile.total);
    const continuing = inState("continuing");
    const all = continuing.length + inState("elected").length <= seats;
    const elected = continuing.filter(({ total }) => all || total >= quota);
    for (const pile of elected) pile.state = "elected";
    const totals = piles.map(({ total }) => total);
    const gone = totals.reduce((left, total) => left - total, unit * votes);
    stages.push({
      stage: stages.length + 1,
      ...cause,
      votes: formatTotals(totals),
      ...optional({ non_transferable: gone > 0n ? formatUnits(gone) : "", elected: candidates(elected) }),
    });
  }

  function transferSurplus(above: readonly Pile[]): void {
    const { candidate, ...tie } = pick(above, highest, seed, stages.length + 1);
    const pile = at(piles, candidate - 1);
    for (const paper of pile.papers.splice(0)) {
      transfer({ ...paper, value: ((pile.total - quota) * paper.value) / pile.total });
    }
    pile.total = quota;
    endStage({ surplus: candidate, ...tie });
  }

  function excludeLowest(): void {
    const { candidate, ...tie } = pick(inState("continuing"), lowest, seed, stages.length + 1);
    const pile = at(piles, candidate - 1);
    pile.state = "excluded";
    pile.papers.splice(0).forEach(transfer);
    pile.total = 0n;
    endStage({ excluded: candidate, ...tie });
  }

  for (const paper of papers) transfer({ ...paper, value: unit });
  endStage({});
  while (inState("elected").length < seats && inState("continuing").length > 0) {
    const above = inState("elected").filter(({ total }) => total > quota);
    if (above.length > 0) transferSurplus(above);
    else excludeLowest();
  }
  return { winners: candidates(inState("elected")), quota: Number(quota / unit), stages };
}

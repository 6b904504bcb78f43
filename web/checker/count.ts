/** Counts every contest (count.md). */
import { hex } from "../protocol/bytes.ts";
import { at, generate } from "../protocol/lists.ts";
import type { Marks, Shape } from "../protocol/marks.ts";
import type { Result } from "../protocol/result.ts";
import { contestSeed, draw } from "./lot.ts";
import { countStv } from "./stv.ts";
import { formatTotals, VOTE, type Outcome } from "./totals.ts";

function tally({ options }: Shape, ballots: readonly (readonly number[])[]): number[] {
  const totals = generate(options, () => 0);
  for (const option of ballots.flat()) totals[option - 1] = at(totals, option - 1) + VOTE;
  return totals;
}

function countMotion(contest: Shape, ballots: readonly (readonly number[])[]): Outcome {
  const totals = tally(contest, ballots);
  return { winners: [at(totals, 0) > at(totals, 1) ? 1 : 2], stages: [{ stage: 1, votes: formatTotals(totals) }] };
}

function countApproval(contest: Shape, ballots: readonly (readonly number[])[], seed: Uint8Array): Outcome {
  const totals = tally(contest, ballots);
  const total = (candidate: number) => at(totals, candidate - 1);
  const candidates = generate(contest.options, (i) => i + 1);
  const order = draw(seed, 1, candidates).sort((a, b) => total(b) - total(a));
  const winners = order.slice(0, contest.seats).sort((a, b) => a - b);
  const atLastSeat = candidates.filter((candidate) => total(candidate) === total(at(order, contest.seats - 1)));
  const byLot = atLastSeat.some((candidate) => !winners.includes(candidate));
  return {
    winners,
    stages: [{ stage: 1, ...(byLot && { lot: atLastSeat }), votes: formatTotals(totals), elected: winners }],
  };
}

const RULES = { "scottish-stv": countStv, approval: countApproval, motion: countMotion };

/** Counts the ballots, of which a spoiled one is undefined. */
export function count(contests: readonly Shape[], ballots: readonly (Marks | undefined)[], seed: Uint8Array): Result {
  const unspoiled = ballots.filter((marks) => marks !== undefined);
  return {
    ballots: ballots.length,
    blank: unspoiled.filter((marks) => marks.every((marked) => marked.length === 0)).length,
    spoiled: ballots.length - unspoiled.length,
    contests: contests.map((contest, i) => {
      const { id, rule } = contest;
      const valid = unspoiled.map((marks) => at(marks, i)).filter((marked) => marked.length > 0);
      const own = contestSeed(seed, i);
      const outcome = RULES[rule](contest, valid, own);
      return { id, rule, valid: valid.length, blank: unspoiled.length - valid.length, ...outcome, seed: hex(own) };
    }),
  };
}

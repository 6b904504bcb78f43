/** Counts every contest (count.md). Fields are made in the order in which version 2 hashes them. */
import { hex } from "../protocol/bytes.ts";
import type { Box } from "../protocol/classes.ts";
import { at, generate, sum } from "../protocol/lists.ts";
import type { Marks, Shape } from "../protocol/marks.ts";
import type { ContestResult, MotionResult, Result, Stage, Turnout } from "../protocol/result.ts";
import { readShare, type Share } from "../protocol/share.ts";
import { contestSeed, draw } from "./lot.ts";
import { countStv } from "./stv.ts";
import { formatTotals, optional, VOTE, votesOf, type Contest, type Outcome } from "./totals.ts";

/** Returns each option's votes. There are at most 10¹³, so a number holds them exactly. */
function tally({ options, papers, withdrawn }: Contest): number[] {
  const totals = generate(options, () => 0);
  for (const { marks, weight } of papers) {
    for (const option of marks) totals[option - 1] = at(totals, option - 1) + Number(weight);
  }
  return totals.map((total, i) => (withdrawn.includes(i + 1) ? 0 : total));
}

function formatVotes(totals: readonly number[]): Stage["votes"] {
  return formatTotals(totals.map((votes) => BigInt(votes) * BigInt(VOTE)));
}

/** Returns a share of a whole number, rounded up. */
function portion(whole: number, { numerator, denominator }: Share): number {
  return Number((BigInt(whole) * numerator + denominator - 1n) / denominator);
}

function countMotion(contest: Contest): Outcome {
  const { majority = "", quorum = "", papers, electorate } = contest;
  const totals = tally(contest);
  const cast = at(totals, 0) + at(totals, 1);
  const [special, share] = [readShare(majority), readShare(quorum)];
  const votes = special ? Math.max(1, portion(cast, special)) : Math.floor(cast / 2) + 1;
  const members = share ? portion(electorate, share) : Number(quorum);
  const motion: MotionResult = {
    ...optional({ majority }),
    votes_needed: votes,
    majority_met: at(totals, 0) >= votes,
    ...optional({ quorum }),
    members_needed: members,
    quorum_met: papers.length >= members,
  };
  const winners = [motion.majority_met && motion.quorum_met ? 1 : 2];
  return { winners, motion, stages: [{ stage: 1, votes: formatVotes(totals) }] };
}

function countApproval(contest: Contest): Outcome {
  const totals = tally(contest);
  const total = (candidate = 0) => totals[candidate - 1];
  const candidates = generate(contest.options, (i) => i + 1).filter((each) => !contest.withdrawn.includes(each));
  const order = draw(contest.seed, 1, candidates).sort((a, b) => at(totals, b - 1) - at(totals, a - 1));
  const winners = order.slice(0, contest.seats).sort((a, b) => a - b);
  const atLastSeat = candidates.filter((candidate) => total(candidate) === total(order[contest.seats - 1]));
  const lot = atLastSeat.some((candidate) => !winners.includes(candidate)) ? atLastSeat : [];
  const stage = {
    stage: 1,
    ...optional({ tied: lot, lot }),
    votes: formatVotes(totals),
    ...optional({ elected: winners }),
  };
  return { winners, stages: [stage] };
}

const RULES = { "scottish-stv": countStv, approval: countApproval, motion: countMotion };

/** What the count needs to know of the manifest and the log. */
export interface Poll {
  readonly shapes: readonly Shape[];
  readonly boxes: readonly (Pick<Box, "classes" | "weight" | "contests"> & {
    /** The marks in the box's contests. A spoiled paper is undefined. */
    readonly papers: readonly (Marks | undefined)[];
  })[];
  /** By class. */
  readonly turnout: readonly Turnout[];
  /** By contest. */
  readonly withdrawn: readonly (readonly number[])[];
  readonly seed: Uint8Array;
}

function countContest(poll: Poll, shape: Shape, index: number): ContestResult {
  const { id, rule, seats } = shape;
  const boxes = poll.boxes.filter(({ contests }) => contests.includes(index));
  const withdrawn = at(poll.withdrawn, index);
  const all = boxes.flatMap(({ papers, contests, weight }) =>
    papers.map((paper) => paper && { marks: at(paper, contests.indexOf(index)), weight: BigInt(weight) }),
  );
  const unspoiled = all.filter((paper) => paper !== undefined);
  const passedOver = rule === "scottish-stv" ? withdrawn : [];
  const papers = unspoiled.filter(({ marks }) => marks.some((mark) => !passedOver.includes(mark)));
  const electorate = sum(boxes.flatMap(({ classes }) => classes.map((each) => at(poll.turnout, each).members)));
  const seed = contestSeed(poll.seed, index);
  const outcome = RULES[rule]({ ...shape, papers, withdrawn, electorate, seed });
  return {
    id,
    rule,
    ...optional({ electorate }),
    valid: papers.length,
    blank: unspoiled.length - papers.length,
    ...optional({ spoiled: all.length - unspoiled.length, valid_votes: Number(votesOf(papers)) }),
    ...(rule !== "motion" && optional({ seats, unfilled: seats - outcome.winners.length, withdrawn })),
    ...outcome,
    seed: hex(seed),
  };
}

/** Returns the result of version 2. */
export function count(poll: Poll): Result {
  const boxes = poll.boxes.map(({ papers }) => ({
    papers: papers.length,
    blank: papers.filter((paper) => paper?.every((marks) => marks.length === 0)).length,
    spoiled: papers.filter((paper) => !paper).length,
  }));
  return {
    version: 2,
    ballots: sum(poll.turnout.map(({ ballots }) => ballots)),
    blank: sum(boxes.map(({ blank }) => blank)),
    spoiled: sum(boxes.map(({ spoiled }) => spoiled)),
    classes: poll.turnout.map(({ members, claims, ballots }) => ({ members, claims, ballots })),
    boxes,
    contests: poll.shapes.map((shape, index) => countContest(poll, shape, index)),
  };
}

/** Leaves out what version 2 added to a result. */
export function asVersion1({ ballots, blank, spoiled, contests }: Result): Result {
  const oldStage = ({ stage, surplus, excluded, lot, votes, non_transferable, elected }: Stage): Stage => {
    return { stage, ...optional({ surplus, excluded, lot }), votes, ...optional({ non_transferable, elected }) };
  };
  const oldContest = ({ id, rule, valid, blank, winners, quota, stages, seed }: ContestResult): ContestResult => {
    return { id, rule, valid, blank, winners, ...optional({ quota }), stages: stages.map(oldStage), seed };
  };
  return { ballots, blank, spoiled, contests: contests.map(oldContest) };
}

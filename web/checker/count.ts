/** Counts every contest (count.md). Fields are made in the order in which the result's digest hashes them. */
import { hex } from "../protocol/bytes.ts";
import type { Box } from "../protocol/classes.ts";
import { at, generate, levels, sum } from "../protocol/lists.ts";
import { isShort, isStv, type Marks, type Rule, type Shape } from "../protocol/marks.ts";
import {
  FORM_IN_PARTS,
  voted,
  wasInLot,
  type ContestResult,
  type LimitResult,
  type MotionResult,
  type Result,
  type SetResult,
  type Stage,
  type Turnout,
} from "../protocol/result.ts";
import { readShare, type Share } from "../protocol/share.ts";
import { countStv } from "./courses.ts";
import { Ers97Count } from "./ers97.ts";
import { Limits } from "./limits.ts";
import { contestSeed } from "./lot.ts";
import { MeekCount } from "./meek.ts";
import { ScottishCount } from "./scottish.ts";
import { isSpoiled, type Pile } from "./seal.ts";
import { Seats, standing } from "./seats.ts";
import { formatTotals, optional, rising, VOTE, votesOf, type Contest, type Outcome, type Paper } from "./totals.ts";

/** Returns each option's votes. There are under 10¹⁴, so a number holds them exactly. */
function tally({ options, papers, absent }: Pick<Contest, "options" | "papers" | "absent">): number[] {
  const totals = generate(options, () => 0);
  for (const { marks, weight } of papers) {
    for (const option of marks) totals[option - 1] = at(totals, option - 1) + Number(weight);
  }
  return totals.map((total, i) => (absent.includes(i + 1) ? 0 : total));
}

function formatVotes(totals: readonly number[]): Stage["votes"] {
  return formatTotals(totals.map((votes) => BigInt(votes) * BigInt(VOTE)));
}

/** Returns a share of a whole number, rounded up. */
function portion(whole: number, { numerator, denominator }: Share): number {
  return Number((BigInt(whole) * numerator + denominator - 1n) / denominator);
}

function countMotion(contest: Contest): Outcome {
  const { majority = "", quorum = "", papers, electorate, direction = 0 } = contest;
  const marks = tally(contest);
  const leftToChair = marks[3] ?? 0;
  // Without a direction, those votes are abstentions.
  const totals = marks.slice(0, 3).map((own, i) => (i + 1 === (direction || 3) ? own + leftToChair : own));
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
    ...(contest.chair_decides && { chair: { votes: leftToChair, direction } }),
  };
  const winners = [motion.majority_met && motion.quorum_met ? 1 : 2];
  return { winners, motion, stages: [{ stage: 1, votes: formatVotes(totals) }] };
}

function countApproval(contest: Contest): Outcome {
  const totals = tally(contest);
  const total = (option: number) => at(totals, option - 1);
  const seats = new Seats(contest);
  for (const member of seats.protected) seats.elect(member);
  const qualified = [...seats.continuing].filter((each) => !contest.reopen || total(each) > total(contest.options));
  const drawn: number[] = [];
  let tied: readonly number[] = [];
  for (const group of levels(qualified, (a, b) => total(b) - total(a))) {
    if (seats.open === 0 || tied.length > 0) break;
    const possible = group.filter((candidate) => seats.mayWin(candidate));
    if (contest.declare_ties && possible.length > seats.open) tied = possible;
    else drawn.push(...seats.electByLot(possible, 1));
  }
  const winners = rising(seats.elected);
  const lot = rising(drawn);
  const stage = {
    stage: 1,
    ...optional({ tied: lot, lot }),
    votes: formatVotes(totals),
    ...optional({ elected: winners }),
  };
  const undecided = tied.length > 0 ? seats.open : 0;
  return { undecided, tied, winners, stages: [stage] };
}

export const RULES: Readonly<Record<Rule, (contest: Contest) => Outcome>> = {
  "scottish-stv": (contest) => countStv(ScottishCount, contest),
  meek: (contest) => countStv(MeekCount, contest),
  ers97: (contest) => countStv(Ers97Count, contest),
  approval: countApproval,
  motion: countMotion,
};

/** Tells whether lots alone chose the winners, since nobody who stands has a vote. */
function restsOnLotsAlone({ reopen, vacancy }: Contest, { stages, winners }: Outcome): boolean {
  const unvoted = Object.values(at(stages, 0).votes).every((total) => Number(total) === 0);
  const filled = winners.length > (vacancy?.seated.length ?? 0);
  return !reopen && unvoted && filled && stages.some(({ lot, seat_lot }) => lot ?? seat_lot);
}

/** Counts a contest by its rule, but leaves undecided the seats that lots alone would fill. */
export function decide(contest: Contest): Outcome {
  const outcome = RULES[contest.rule](contest);
  if (contest.older?.drawsUnvoted || !restsOnLotsAlone(contest, outcome)) return outcome;
  const winners = rising(contest.vacancy?.seated ?? []);
  const out = [...contest.absent, ...winners];
  const { votes, quota } = at(outcome.stages, 0);
  return {
    undecided: outcome.winners.length - winners.length,
    tied: generate(contest.options, (i) => i + 1).filter((option) => !out.includes(option)),
    winners,
    quota: outcome.quota,
    stages: [{ stage: 1, votes, ...optional({ quota, elected: winners }) }],
  };
}

/** Says how each limit was met, and who would have won without any, if that is somebody else. */
function limitsMet(contest: Contest, { winners, stages }: Outcome): Pick<ContestResult, "limits" | "without_limits"> {
  if (!contest.limits) return {};
  const lowered = new Limits(contest, standing(contest)).least;
  const limits = contest.limits.map(({ tag, least = 0, most }, i): LimitResult => {
    const elected = winners.filter((winner) => contest.candidates?.[winner - 1]?.tags?.includes(tag)).length;
    return { tag, ...optional({ least, most, waived: least - at(lowered, i) }), elected };
  });
  const realStages = contest.older?.freshLots ? [] : stages;
  const free = RULES[contest.rule]({ ...contest, limits: undefined, realStages }).winners;
  return { limits, ...(free.join() !== winners.join() && { without_limits: free }) };
}

/** What the count needs to know of the manifest and the log. */
export interface Poll {
  readonly shapes: readonly Shape[];
  readonly boxes: readonly (Pick<Box, "classes" | "weight" | "contests"> & {
    /** The marks in the box's contests. A spoiled paper is undefined. */
    readonly papers: readonly (Marks | undefined)[];
    /** The paper ballots, which `papers` does not hold. */
    readonly piles?: readonly Pile[];
  })[];
  /** By class. */
  readonly turnout: readonly Turnout[];
  /** By contest. */
  readonly withdrawn: readonly (readonly number[])[];
  readonly directions?: Readonly<Record<number, number>>;
  /** Whether the paper ballots were given up. */
  readonly incomplete?: boolean;
  readonly seed: Uint8Array;
}

/** Returns the candidates of a contest who have the name of a winner in a contest that it is linked to. */
function winnersElsewhere({ shapes }: Poll, shape: Shape, earlier: readonly ContestResult[]): number[] {
  if (!shape.without_winners_of) return [];
  const names = earlier.flatMap(({ id, winners }, i) =>
    shape.without_winners_of?.includes(id) ? winners.map((each) => at(shapes, i).candidates?.[each - 1]?.name) : [],
  );
  return (shape.candidates ?? []).flatMap(({ name }, i) => (names.includes(name) ? [i + 1] : []));
}

const boxesByContest = new WeakMap<Poll["boxes"], Poll["boxes"][number][][]>();

/** Returns the boxes that hold the contest at an index. */
function boxesOf({ boxes, shapes }: Poll, index: number): Poll["boxes"] {
  let byContest = boxesByContest.get(boxes);
  if (!byContest) {
    byContest = shapes.map(() => []);
    for (const box of boxes) for (const contest of box.contests) at(byContest, contest).push(box);
    boxesByContest.set(boxes, byContest);
  }
  return at(byContest, index);
}

/** Returns each ballot's marks in a contest, whether it was cast online or on paper. A spoiled one is undefined. */
function papersIn(boxes: Poll["boxes"], index: number): (Paper | undefined)[] {
  return boxes.flatMap(({ papers, piles = [], contests, weight }) => {
    const online = papers.map((paper) => paper && at(paper, contests.indexOf(index)));
    const onPaper = piles
      .filter(({ contest }) => contest === index)
      .flatMap((pile) => generate(pile.copies, () => (isSpoiled(pile) ? undefined : pile.marks)));
    return [...online, ...onPaper].map((marks) => marks && { marks, weight: BigInt(weight) });
  });
}

/** Gathers the contest at an index for a count without some candidates, and says how many papers it leaves out. */
export function contestIn(poll: Poll, index: number, absent: readonly number[]) {
  const shape = at(poll.shapes, index);
  const withdrawn = at(poll.withdrawn, index);
  const boxes = boxesOf(poll, index);
  const all = papersIn(boxes, index);
  const readable = all.filter((paper) => paper !== undefined);
  const unspoiled = readable.filter(({ marks }) => !isShort(shape, marks, withdrawn.length));
  const passedOver = isStv(shape.rule) ? absent : [];
  const papers = unspoiled.filter(({ marks }) => marks.some((mark) => !passedOver.includes(mark)));
  const electorate = sum(boxes.flatMap(({ classes }) => classes.map((each) => at(poll.turnout, each).members)));

  return {
    ...shape,
    papers,
    absent,
    electorate,
    direction: poll.directions?.[index],
    seed: contestSeed(poll.seed, index),
    blank: unspoiled.length - papers.length,
    spoiled: all.length - unspoiled.length,
    short: readable.length - unspoiled.length,
  };
}

/** Counts the contest that follows the `earlier` ones. */
function countContest(poll: Poll, earlier: readonly ContestResult[]): ContestResult {
  const index = earlier.length;
  const shape = at(poll.shapes, index);
  const { id, rule, seats, question, reopen, without_winners_of } = shape;
  const withdrawn = at(poll.withdrawn, index);
  const elected_elsewhere = winnersElsewhere(poll, shape, earlier).filter((each) => !withdrawn.includes(each));
  const { blank, spoiled, short, ...contest } = contestIn(poll, index, [...withdrawn, ...elected_elsewhere]);
  const { papers, electorate } = contest;
  const { undecided = 0, tied, too_many_ties, winners, quota, motion, stages } = decide(contest);
  const unfilled = seats - winners.length - undecided;
  return {
    id,
    rule,
    ...optional({ question, reopen, without_winners_of, electorate }),
    valid: papers.length,
    blank,
    ...optional({ spoiled, short, valid_votes: Number(votesOf(papers)) }),
    ...(rule !== "motion" && optional({ seats, unfilled })),
    ...optional({ reopened: reopen ? unfilled : 0, undecided, tied, too_many_ties, withdrawn, elected_elsewhere }),
    winners,
    ...(undecided === 0 && limitsMet(contest, { winners, stages })),
    ...optional({ quota }),
    ...(motion && { motion }),
    stages,
    seed: hex(contest.seed),
  };
}

function countContests(poll: Poll): ContestResult[] {
  const contests: ContestResult[] = [];
  while (contests.length < poll.shapes.length) contests.push(countContest(poll, contests));
  return contests;
}

function describeSet(poll: Poll, index: number): SetResult {
  const shape = at(poll.shapes, index);
  const all = papersIn(boxesOf(poll, index), index);
  const papers = all
    .filter((paper) => paper !== undefined)
    .filter(({ marks }) => !isShort(shape, marks, at(poll.withdrawn, index).length))
    .map(({ marks, weight }) => ({ marks: isStv(shape.rule) ? marks.slice(0, 1) : marks, weight }));
  return { papers: all.length, votes: tally({ options: shape.options, papers, absent: [] }) };
}

/** Counts every contest. If there are paper ballots, it also counts the online ones alone. */
function countBothSets(poll: Poll): ContestResult[] {
  const together = countContests(poll);
  if (!poll.boxes.some(({ piles }) => piles?.length)) return together;
  const proved = { ...poll, boxes: poll.boxes.map((box) => ({ ...box, piles: [] })) };
  const attested = { ...poll, boxes: poll.boxes.map((box) => ({ ...box, papers: [] })) };
  const outcome = ({ winners, tied = [], stages }: Pick<ContestResult, "winners" | "tied" | "stages">) =>
    JSON.stringify([winners, tied, winners.filter((winner) => wasInLot({ stages }, winner))]);
  return countContests(proved).map((alone, index) => {
    const { stages, seed, ...result } = at(together, index);
    const paper = {
      proved: describeSet(proved, index),
      attested: describeSet(attested, index),
      decided: outcome(alone) !== outcome(at(together, index)),
      winners_without: alone.winners,
    };
    return { ...result, paper, stages, seed };
  });
}

/** Adds up a contest's online ballots, and applies no rule. */
function totalContest(poll: Poll, index: number): ContestResult {
  const { id, rule, electorate, papers, blank, spoiled, short, seed } = contestIn(poll, index, []);
  return {
    id,
    rule,
    ...optional({ electorate }),
    valid: papers.length,
    blank,
    ...optional({ spoiled, short, valid_votes: Number(votesOf(papers)), withdrawn: at(poll.withdrawn, index) }),
    winners: [],
    online_votes: describeSet(poll, index).votes,
    stages: [],
    seed: hex(seed),
  };
}

/** Returns the result in its newest form. */
export function count(poll: Poll): Result {
  const boxes = poll.boxes.map(({ papers }) => ({
    papers: papers.length,
    blank: papers.filter((paper) => paper?.every((marks) => marks.length === 0)).length,
    spoiled: papers.filter((paper) => !paper).length,
  }));
  const { incomplete } = poll;
  const contests = incomplete ? poll.shapes.map((_, index) => totalContest(poll, index)) : countBothSets(poll);
  return {
    version: FORM_IN_PARTS,
    ...optional({ incomplete }),
    ballots: sum(poll.turnout.map(voted)),
    ...optional({ on_paper: sum(poll.turnout.map(({ on_paper = 0 }) => on_paper)) }),
    blank: sum(boxes.map(({ blank }) => blank)),
    spoiled: sum(boxes.map(({ spoiled }) => spoiled)),
    classes: poll.turnout.map(({ members, claims, ballots, on_paper }) => ({
      members,
      claims,
      ballots,
      ...optional({ on_paper }),
    })),
    boxes,
    contests,
  };
}

/** Leaves out what version 2 added to a result. */
function asVersion1({ ballots, blank, spoiled, contests }: Result): Result {
  const oldStage = ({ stage, surplus, excluded, lot, votes, non_transferable, elected }: Stage): Stage => {
    return { stage, ...optional({ surplus, excluded, lot }), votes, ...optional({ non_transferable, elected }) };
  };
  const oldContest = ({ id, rule, valid, blank, winners, quota, stages, seed }: ContestResult): ContestResult => {
    return { id, rule, valid, blank, winners, ...optional({ quota }), stages: stages.map(oldStage), seed };
  };
  return { ballots, blank, spoiled, contests: contests.map(oldContest) };
}

/** Returns a result in the form that its election has. Version 3 added only fields that older elections never fill, and version 4 none. */
export function inForm(result: Result, version: number): Result {
  return version === 1 ? asVersion1(result) : { ...result, version };
}

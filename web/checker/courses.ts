/** Declared ties in STV: follows every course that a count could take, and finds what they share (seats.md). */
import { at, generate } from "../protocol/lists.ts";
import { candidatesIn } from "../protocol/marks.ts";
import { contestSeed, draw } from "./lot.ts";
import type { Course, StvCount } from "./stv.ts";
import { rising, type Contest, type Outcome } from "./totals.ts";

/** Who wins on all of some courses, who wins or is tied on any, and how many seats candidates take. */
interface Outlook {
  readonly sure: readonly number[];
  readonly possible: readonly number[];
  readonly fewest: number;
  readonly most: number;
}

function outlookOf({ winners, tied = [], undecided = 0 }: Outcome, candidates: number): Outlook {
  const people = tied.filter((option) => option <= candidates);
  const most = winners.length + Math.min(undecided, people.length);
  const fewest = people.length < tied.length ? winners.length : most;
  return { sure: winners, possible: rising([...winners, ...people]), fewest, most };
}

function together(outlooks: readonly Outlook[]): Outlook {
  return {
    sure: at(outlooks, 0).sure.filter((each) => outlooks.every(({ sure }) => sure.includes(each))),
    possible: rising(new Set(outlooks.flatMap(({ possible }) => possible))),
    fewest: Math.min(...outlooks.map(({ fewest }) => fewest)),
    most: Math.max(...outlooks.map(({ most }) => most)),
  };
}

/** All the courses with one beginning, and the count whose stages the result shows for them. */
interface Branch {
  readonly outlook: Outlook;
  readonly shown: StvCount;
}

function conclude({ shown, outlook: { sure, possible, fewest, most } }: Branch): Outcome {
  shown.electLast(sure);
  const tied = possible.filter((each) => !sure.includes(each));
  return { ...shown.outcome(), undecided: most - sure.length, tied: fewest < most ? [...tied, shown.nextCopy] : tied };
}

type Counter = new (contest: Contest, course?: Course) => StvCount;

function bound({ papers, options }: Contest): number {
  return Math.max(32, Math.min(2000, Math.floor(1e7 / (options * (papers.length + 10 * options)))));
}

/** Returns nothing if that takes more counts than are allowed. */
function explore(Count: Counter, contest: Contest): Branch | undefined {
  let allowed = bound(contest);
  function visit(choices: readonly number[]): Branch | undefined {
    if (allowed === 0) return undefined;
    allowed--;
    const ahead = [...choices];
    const count = new Count(contest, () => ahead.shift());
    const outcome = count.count();
    if (count.fork.length === 0) return { outlook: outlookOf(outcome, candidatesIn(contest)), shown: count };
    const branches: Branch[] = [];
    for (const candidate of count.fork) {
      const branch = visit([...choices, candidate]);
      if (!branch) return undefined;
      branches.push(branch);
    }
    const outlooks = branches.map(({ outlook }) => outlook);
    const matters = new Set(outlooks.map((each) => JSON.stringify(each))).size > 1;
    return { outlook: together(outlooks), shown: matters ? count : at(branches, 0).shown };
  }
  return visit([]);
}

function sample(Count: Counter, contest: Contest): Branch {
  function cautious(count: StvCount): Outlook {
    const outcome = count.count();
    const outlook = outlookOf(outcome, candidatesIn(contest));
    const atRisk = new Set(
      outcome.stages.flatMap(({ tied = [], surplus, tie_broken_at }) => ((surplus ?? tie_broken_at) ? [] : tied)),
    );
    return { ...outlook, sure: outlook.sure.filter((each) => !atRisk.has(each)) };
  }
  const first = new Count(contest, (_, level) => level[0]);
  const others = generate(bound(contest) - 1, (i) => {
    const seed = contestSeed(new Uint8Array(32), i + 1);
    return cautious(new Count(contest, (stage, level) => draw(seed, stage, level)[0]));
  });
  const outlook = together([cautious(first), ...others]);
  const tied = outlook.possible.filter((each) => !outlook.sure.includes(each));
  if (tied.length === 0) return { outlook, shown: first };
  const shown = new Count(contest, () => undefined);
  shown.count();
  return { outlook: { ...outlook, possible: rising(shown.asHighAs(tied)) }, shown };
}

/** Counts a contest by one of the STV rules. */
export function countStv(Count: Counter, contest: Contest): Outcome {
  if (!contest.declare_ties || contest.older?.drawsTies) return new Count(contest).count();
  const all = explore(Count, contest);
  return all ? conclude(all) : { ...conclude(sample(Count, contest)), too_many_ties: true };
}

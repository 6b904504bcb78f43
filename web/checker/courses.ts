/** Declared ties in STV: follows every course that a count could take, and finds what they share (seats.md). */
import { at } from "../protocol/lists.ts";
import { candidatesIn } from "../protocol/marks.ts";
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

/** Returns nothing if that takes more counts than are allowed. */
function explore(Count: Counter, contest: Contest, short: boolean): Branch | undefined {
  const share = Math.floor(2e7 / (contest.papers.length + 10 * contest.options ** 2));
  let allowed = Math.max(32, Math.min(2000, share));
  function visit(choices: readonly number[]): Branch | undefined {
    if (allowed === 0) return undefined;
    allowed--;
    const count = new Count(contest, { choices, short });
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

/** Counts a contest by one of the STV rules. */
export function countStv(Count: Counter, contest: Contest): Outcome {
  if (!contest.declare_ties || contest.older?.drawsTies) return new Count(contest).count();
  const all = explore(Count, contest, false) ?? explore(Count, contest, true);
  if (all) return conclude(all);
  const shown = new Count(contest, { choices: [], short: true });
  shown.count();
  shown.declareAll();
  return { ...conclude({ shown, outlook: outlookOf(shown.outcome(), candidatesIn(contest)) }), too_many_ties: true };
}

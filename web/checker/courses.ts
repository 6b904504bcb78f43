/** Declared ties in STV: follows every course that a count could take, and finds what they share (seats.md). */
import { at } from "../protocol/lists.ts";
import { candidatesIn } from "../protocol/marks.ts";
import { outlookOf, together, type Outlook } from "./outlook.ts";
import type { Course, StvCount } from "./stv.ts";
import { survey } from "./survey.ts";
import type { Contest, Outcome } from "./totals.ts";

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
  let allowed = contest.surveySteps === undefined ? bound(contest) : 1;
  function visit(choices: readonly number[]): Branch | undefined {
    if (allowed === 0) return undefined;
    allowed--;
    const count = new Count(contest, { choices: choices.map((each) => [each]) });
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
  const all = explore(Count, contest);
  if (all) return conclude(all);
  const outlook = survey(new Count(contest, { choices: [], isSurvey: true }), contest);
  const goesOn = outlook.sure.length === outlook.possible.length;
  const shown = new Count(contest, { choices: [], goesOn });
  shown.count();
  return { ...conclude({ outlook, shown }), too_many_ties: !goesOn };
}

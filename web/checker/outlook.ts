/** What some courses of a count with declared ties have in common (seats.md). */
import { at } from "../protocol/lists.ts";
import { rising, type Outcome } from "./totals.ts";

/** Who wins on all of some courses, who wins or is tied on any, and how many seats candidates take. */
export interface Outlook {
  readonly sure: readonly number[];
  readonly possible: readonly number[];
  readonly fewest: number;
  readonly most: number;
}

export function outlookOf({ winners, tied = [], undecided = 0 }: Outcome, candidates: number): Outlook {
  const people = tied.filter((option) => option <= candidates);
  const most = winners.length + Math.min(undecided, people.length);
  const fewest = people.length < tied.length ? winners.length : most;
  return { sure: winners, possible: rising([...winners, ...people]), fewest, most };
}

export function together(outlooks: readonly Outlook[]): Outlook {
  return {
    sure: at(outlooks, 0).sure.filter((each) => outlooks.every(({ sure }) => sure.includes(each))),
    possible: rising(new Set(outlooks.flatMap(({ possible }) => possible))),
    fewest: Math.min(...outlooks.map(({ fewest }) => fewest)),
    most: Math.max(...outlooks.map(({ most }) => most)),
  };
}

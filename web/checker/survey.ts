/** Finds an outlook that covers courses which are too many to follow one by one (seats.md, "The survey"). */
import { sha256 } from "@noble/hashes/sha2.js";
import { hex, utf8 } from "../protocol/bytes.ts";
import { at, generate, sum } from "../protocol/lists.ts";
import { candidatesIn } from "../protocol/marks.ts";
import { outlookOf, together, type Outlook } from "./outlook.ts";
import type { StvCount } from "./stv.ts";
import { rising, sumOf, VOTE, type Contest } from "./totals.ts";

/** A continuing option at a fork. Rungs are listed by rising total. */
interface Rung {
  readonly option: number;
  /** The most whole votes that, with the slack, are less than its total. */
  readonly beats: number;
  /** Whether all who stand lower, with every surplus, have together less. */
  readonly isClear: boolean;
}

function ladderOf(count: StvCount): Rung[] {
  const { total, quota, slack } = count.standings();
  let below = slack + sumOf(count.seats.elected.map((each) => total(each) - quota).filter((surplus) => surplus > 0n));
  return rising(count.seats.without([]))
    .sort((a, b) => Number(total(a) - total(b)))
    .map((option) => {
      const own = total(option);
      const isClear = below < own;
      below += own;
      return { option, isClear, beats: own > slack ? Number((own - slack - 1n) / BigInt(VOTE)) : -1 };
    });
}

/** Returns the votes that rank one option, and do not rank another higher. */
type Preferring = (option: number, other: number) => number;

function preferences(count: StvCount, size: number): Preferring {
  const table = generate(size, () => generate(size, () => 0));
  for (const { marks, weight } of count.papers) {
    for (const [i, option] of marks.entries()) {
      const row = at(table, option);
      for (const other of marks.slice(0, i + 1)) row[other] = at(row, other) + Number(weight);
    }
  }
  return (option, other) => at(at(table, option), option) - at(at(table, option), other);
}

function boundsAt(count: StvCount, candidates: number, preferring: Preferring): Outlook {
  const { held, seated, open } = count.seats;
  const ladder = ladderOf(count);
  const options = ladder.map(({ option }) => option);
  const outranked = ladder.map(({ option, beats }, i) => {
    if (seated.includes(option)) return new Set<number>();
    const gap = ladder.findLastIndex(({ isClear }, j) => isClear && j <= i);
    return new Set(options.filter((other, j) => j < gap || (j !== i && preferring(other, option) <= beats)));
  });
  let safe = options.filter(
    (option, i) => !seated.includes(option) && count.field([option, ...at(outranked, i)]) < open,
  );
  let hopeful = options.filter((option) => sum(outranked.map((set) => Number(set.has(option)))) < open);
  const mayReopen = hopeful.some((option) => option > candidates);
  if (safe.length === open) hopeful = safe;
  else if (hopeful.length === open && !mayReopen) safe = hopeful;
  const people = (some: number[]) => rising([...held, ...some].filter((option) => option <= candidates));
  const [sure, possible] = [people(safe), people(hopeful)];
  const most = Math.min(sure.length + open - safe.length, possible.length);
  return { sure, possible, fewest: mayReopen ? sure.length : most, most };
}

/** Returns the options whose exclusions a step may leap over, if there are any. */
function hopelessAt(count: StvCount): number[] | undefined {
  const ladder = ladderOf(count);
  const options = ladder.map(({ option }) => option);
  const places = new Map(options.map((option, i) => [option, i]));
  // By the highest place that a paper passes on its way to an option.
  const arrivals = ladder.map(() => new Map<number, number>());
  for (const { marks, weight } of count.papers) {
    let highest = 0;
    for (const mark of marks.filter((each) => places.has(each))) {
      highest = Math.max(highest, places.get(mark) ?? 0);
      at(arrivals, highest).set(mark, (at(arrivals, highest).get(mark) ?? 0) + Number(weight));
    }
  }
  const { open } = count.seats;
  const reach = new Map<number, number>();
  for (let k = 1; count.field(options.slice(0, k)) > open; k++) {
    for (const [option, votes] of at(arrivals, k - 1)) reach.set(option, (reach.get(option) ?? 0) + votes);
    const { isClear, beats } = at(ladder, k);
    if (k >= count.fork.length && (isClear || Math.max(0, ...reach.values()) <= beats)) return options.slice(0, k);
  }
  return undefined;
}

/** `first` is a count for a survey, which has not begun. */
export function survey(first: StvCount, contest: Contest): Outlook {
  const { papers, options, seats, rule } = contest;
  const candidates = candidatesIn(contest);
  const preferring = preferences(first, options + seats + 1);
  let steps = contest.surveySteps ?? Math.max(200, Math.min(1e4, Math.floor(5e7 / (papers.length + options ** 2))));
  const seen = new Set<string>();
  const waiting: { count: StvCount; size: number; bounds: Outlook }[] = [];
  const ends: Outlook[] = [];

  function arrive(count: StvCount): void {
    if (count.fork.length === 0) {
      ends.push(outlookOf(count.outcome(), candidates));
      return;
    }
    const position = hex(sha256(utf8(count.position().join("|"))));
    if (seen.has(position)) return;
    seen.add(position);
    const bounds = boundsAt(count, candidates, preferring);
    if (bounds.sure.length === bounds.possible.length) ends.push(bounds);
    else waiting.push({ count, bounds, size: count.seats.continuing.size });
  }

  /** Returns nothing if the order of the exclusions may matter. */
  function leap(count: StvCount): StvCount | undefined {
    const continuing = [...count.seats.continuing];
    if (rule === "ers97" || steps === 0 || count.fork.length < 4 || !continuing.includes(at(count.fork, 0)))
      return undefined;
    const hopeless = hopelessAt(count);
    if (!hopeless) return undefined;
    steps--;
    const next = count.resume(hopeless);
    const { total, quota, slack } = next.standings(count.outcome().stages.length + 1);
    return continuing.some((option) => total(option) + slack >= quota) ? undefined : next;
  }

  first.count();
  arrive(first);
  for (let fork; (fork = waiting.sort((a, b) => b.size - a.size).shift());) {
    const { count, bounds } = fork;
    const leapt = leap(count);
    if (leapt) {
      arrive(leapt);
    } else if (steps < count.fork.length) {
      ends.push(bounds);
    } else {
      steps -= count.fork.length;
      for (const option of count.fork) arrive(count.resume([option]));
    }
  }
  return together(ends);
}

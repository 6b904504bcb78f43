/** Which sets of winners meet a contest's limits (seats.md, "Limits"). */
import { at, generate, levels, sum } from "../protocol/lists.ts";
import type { Shape } from "../protocol/marks.ts";

/** What the winners must be: how many, and for each limit how few and how many may have its tag. */
interface Demand {
  readonly size: number;
  readonly least: readonly number[];
  readonly most: readonly number[];
}

/** Candidates who have the same tags, and so can take each other's places. A tag is 1 if they have it, and otherwise 0. */
interface Kind {
  readonly tags: readonly number[];
  readonly members: number[];
}

/** Returns what is still demanded once a number of candidates with some tags have won. */
function after({ size, least, most }: Demand, tags: readonly number[], count: number): Demand {
  return {
    size: size - count,
    least: least.map((each, i) => Math.max(0, each - count * at(tags, i))),
    most: most.map((each, i) => each - count * at(tags, i)),
  };
}

/**
 * Returns how many winners to take of each kind, if any numbers meet a demand. It follows no dead end twice, so check
 * M21 bounds its work.
 */
function meet(whole: Demand, kinds: readonly Kind[]): number[] | undefined {
  const tried = new Set<string>();
  const supply = (some: readonly Kind[]) => sum(some.map(({ members }) => members.length));
  const ahead = generate(kinds.length + 1, (from) => kinds.slice(from)).map((rest) => ({
    left: supply(rest),
    holders: whole.least.map((_, i) => supply(rest.filter(({ tags }) => tags[i]))),
    mostTags: Math.max(0, ...rest.map(({ tags }) => sum(tags))),
  }));
  function search(demand: Demand, from: number): number[] | undefined {
    const { size, least, most } = demand;
    const { left, holders, mostTags } = at(ahead, from);
    if (size < 0 || size > left || sum(least) > size * mostTags) return undefined;
    if (least.some((each, i) => each > Math.min(size, at(holders, i)))) return undefined;
    if (most.some((each, i) => each < Math.max(0, size - left + at(holders, i)))) return undefined;
    if (size === 0) return [];
    const key = String.fromCharCode(from, size, ...least, ...most.map((each) => Math.min(each, size)));
    if (tried.has(key)) return undefined;
    tried.add(key);
    const { tags, members } = at(kinds, from);
    for (let taken = Math.min(members.length, size); taken >= 0; taken--) {
      const rest = search(after(demand, tags, taken), from + 1);
      if (rest) return [taken, ...rest];
    }
    return undefined;
  }
  return search(whole, 0);
}

/** So many results are remembered. A stage changes little, so one of them answers most questions. */
const REMEMBERED = 128;

export class Limits {
  /** For each candidate, from the first. */
  private readonly tags: readonly (readonly number[])[];
  private demand: Demand;
  /** The possible results that were found last. */
  private found: number[][] = [];

  /** Lowers the number of seats, and then each `least`, until the candidates who stand can meet them. */
  constructor(
    { seats, limits = [], candidates = [] }: Shape,
    standing: readonly number[],
    seated: readonly number[] = [],
  ) {
    this.tags = candidates.map(({ tags = [] }) => limits.map(({ tag }) => Number(tags.includes(tag))));
    this.demand = { size: seats, least: limits.map(() => 0), most: limits.map(({ most = Infinity }) => most) };
    while (!this.allow(seated, standing)) this.demand = { ...this.demand, size: this.demand.size - 1 };
    for (const [i, { least = 0 }] of limits.entries()) {
      for (let wanted = least; wanted >= 0; wanted--) {
        this.demand = { ...this.demand, least: this.demand.least.with(i, wanted) };
        this.found = [];
        if (this.allow(seated, standing)) break;
      }
    }
  }

  /** The number of seats that can be filled. */
  get size(): number {
    return this.demand.size;
  }

  /** Each limit's `least`, as it now stands. */
  get least(): readonly number[] {
    return this.demand.least;
  }

  /** Returns a number that candidates share exactly if they have the same tags. */
  kindOf(candidate: number): number {
    return at(this.tags, candidate - 1).reduce((bits, tag) => 2 * bits + tag, 0);
  }

  /** Tells whether some possible result holds all of `chosen`, and otherwise only some of `others`. */
  allow(chosen: readonly number[], others: readonly number[]): boolean {
    const allowed = new Set([...chosen, ...others]);
    const fits = (result: number[]) =>
      result.every((each) => allowed.has(each)) && chosen.every((each) => result.includes(each));
    if (this.found.some(fits)) return true;

    const kinds = this.kindsAmong(others);
    const rest = chosen.reduce((demand, candidate) => after(demand, at(this.tags, candidate - 1), 1), this.demand);
    const added = meet(rest, kinds)?.flatMap((taken, i) => at(kinds, i).members.slice(0, taken));
    if (added) this.found = [[...chosen, ...added], ...this.found.slice(0, REMEMBERED)];
    return added !== undefined;
  }

  /** Sorts them by their tags, so that a search soon leaves each tag's last holder behind. */
  private kindsAmong(candidates: readonly number[]): Kind[] {
    const groups = levels(candidates, (a, b) => this.kindOf(b) - this.kindOf(a));
    return groups.map((members) => ({ tags: at(this.tags, at(members, 0) - 1), members }));
  }
}

/** Checks proofs about long lists. All their equations are added up, so that each list is decoded and multiplied once. */
import { randomWeight, weighedTerms, type Equation } from "../protocol/batch.ts";
import { join } from "../protocol/bytes.ts";
import { Failure } from "../protocol/failure.ts";
import { decodeAll, type Point } from "../protocol/group.ts";
import { at, generate } from "../protocol/lists.ts";
import type { Suite } from "../protocol/suite.ts";
import type { Decodable, List } from "./list.ts";
import type { Workers } from "./workers.ts";

/** The sum over a list's rows of scalars[p] times one element of row p. There is a scalar for every row. */
export interface Column {
  readonly list: List;
  readonly component: number;
  readonly scalars: readonly bigint[];
}

/** Holds if its terms and its columns add up to the identity. */
export interface ListEquation extends Equation {
  readonly check: string;
  readonly message: string;
  readonly columns?: readonly Column[];
}

/** All that is left to check of an entry once it has been read. */
export interface Proof {
  readonly lists: readonly Decodable[];
  readonly equations: readonly ListEquation[];
}

/** The fewest and the most elements that are worth sending to one thread. */
const JOB_SIZE = [256, 16_384] as const;

export class Batch {
  constructor(
    readonly suite: Suite,
    readonly workers: Workers,
  ) {}

  /** Returns the first check that each proof fails. Only if their sum fails are they tried singly. */
  async failures(proofs: readonly Proof[]): Promise<(Failure | undefined)[]> {
    const lists = proofs.flatMap((proof) => proof.lists.map(({ list }) => list));
    const equations = proofs.flatMap((proof) => proof.equations);
    if (await this.hold(equations, lists)) return proofs.map(() => undefined);
    return Promise.all(proofs.map((proof) => this.failure(proof)));
  }

  /** Adds up columns, and decodes the other elements of `lists` too. It returns undefined if one does not decode. */
  async sum(columns: readonly Column[], lists: readonly List[] = []): Promise<Point | undefined> {
    const { group, name } = this.suite;
    const byList = new Map<List, bigint[]>();
    for (const list of new Set([...lists, ...columns.map(({ list }) => list)])) {
      byList.set(
        list,
        generate(list.bytes.length / 32, () => 0n),
      );
    }
    for (const { list, component, scalars } of columns) {
      const all = byList.get(list) ?? [];
      scalars.forEach((scalar, p) => {
        const i = (p * all.length) / scalars.length + component;
        all[i] = group.scalars.reduce(at(all, i) + scalar);
      });
    }
    const terms = [...byList].flatMap(([list, scalars]) =>
      scalars.flatMap((scalar, i) =>
        scalar === 0n && list.decodes ? [] : [{ scalar, element: list.bytes.subarray(32 * i, 32 * (i + 1)) }],
      ),
    );
    const sums = await Promise.all(
      this.workers.ranges(terms.length, ...JOB_SIZE).map((range) => {
        const some = terms.slice(...range);
        const [elements, scalars] = [join(some.map(({ element }) => element)), some.map(({ scalar }) => scalar)];
        return this.workers.run("sum", { suite: name, elements, scalars });
      }),
    );
    if (!sums.every((sum) => sum !== undefined)) return undefined;
    for (const list of byList.keys()) list.decodes = true;
    return decodeAll(group, join(sums), sums.length, "GRP-2").reduce((total, sum) => total.add(sum), group.zero);
  }

  private async hold(equations: readonly ListEquation[], lists: readonly List[] = []): Promise<boolean> {
    const weighed = equations.map((equation) => [randomWeight(), equation] as const);
    const columns = weighed.flatMap(([weight, { columns = [] }]) =>
      columns.map((column) => ({ ...column, scalars: column.scalars.map((scalar) => weight * scalar) })),
    );
    // The other threads start on the lists while this one adds up the rest.
    const [ofLists, rest] = [this.sum(columns, lists), this.suite.group.sum(weighedTerms(weighed))];
    return (await ofLists)?.add(rest).is0() ?? false;
  }

  private async failure({ lists, equations }: Proof): Promise<Failure | undefined> {
    const own = lists.map(({ list }) => list);
    if (await this.hold(equations, own)) return undefined;
    for (const { list, check } of lists) {
      if (!(await this.sum([], [list]))) return new Failure(check, "an element does not decode");
    }
    while (equations.length > 1) {
      const half = equations.slice(0, equations.length >> 1);
      equations = (await this.hold(half)) ? equations.slice(half.length) : half;
    }
    const { check, message } = at(equations, 0);
    return new Failure(check, message);
  }
}

/** Returns a proof whose failures are those of `check`, with messages that cite its own checks. */
export function partOf(check: string, { lists, equations }: Proof): Proof {
  return {
    lists: lists.map(({ list }) => ({ list, check })),
    equations: equations.map((each) => ({ ...each, check, message: `${each.check}: ${each.message}` })),
  };
}

/** Returns the proof that holds if all of these do. */
export function allOf(...proofs: Proof[]): Proof {
  return { lists: proofs.flatMap(({ lists }) => lists), equations: proofs.flatMap(({ equations }) => equations) };
}

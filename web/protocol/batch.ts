/** Checks many equations for about the price of one, by adding them up under fresh random weights. */
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { randomBytes } from "@noble/hashes/utils.js";
import type { Group, Point, Term } from "./group.ts";
import { at } from "./lists.ts";
import type { Suite } from "./suite.ts";

/** Holds if its terms add up to the identity. */
export interface Equation {
  readonly terms: readonly Term[];
}

/** Holds if e(signature, G₂) = e(signed, key). Both points must already be known to lie in G1. */
export interface Signed {
  readonly signature: Point;
  readonly signed: Point;
}

export function randomWeight(): bigint {
  return 1n + bytesToNumberLE(randomBytes(16));
}

/** Halves its way to the first false item, given a test of whether several all hold. */
function firstFalse<T>(items: readonly T[], allHold: (items: readonly T[]) => boolean): T | undefined {
  if (items.length === 0 || allHold(items)) return undefined;
  while (items.length > 1) {
    const half = items.slice(0, items.length >> 1);
    items = allHold(half) ? items.slice(half.length) : half;
  }
  return items[0];
}

/** Multiplies each equation's terms by its weight. An element that several share, such as a generator, gets one term. */
export function weighedTerms(equations: readonly (readonly [weight: bigint, Equation])[]): Term[] {
  const scalars = new Map<Point, bigint>();
  for (const [weight, { terms }] of equations) {
    for (const [scalar, point] of terms) scalars.set(point, (scalars.get(point) ?? 0n) + weight * scalar);
  }
  return Array.from(scalars, ([point, scalar]) => [scalar, point]);
}

export function firstFalseEquation<T extends Equation>(group: Group, equations: readonly T[]): T | undefined {
  return firstFalse(equations, (some) => group.sum(weighedTerms(some.map((each) => [randomWeight(), each]))).is0());
}

export function firstFalseSignature<T extends Signed>(suite: Suite, key: Point, all: readonly T[]): T | undefined {
  return firstFalse(all, (some) => {
    const weighted = some.map((each) => [randomWeight(), each] as const);
    const sum = (side: keyof Signed) => suite.g1.sum(weighted.map(([weight, each]) => [weight, each[side]]));
    return suite.pairs(sum("signature"), sum("signed"), key);
  });
}

/** Returns the terms scalars[i]·points[i], for as many scalars as there are. */
export function zip(scalars: readonly bigint[], points: readonly Point[]): Term[] {
  return scalars.map((scalar, i) => [scalar, at(points, i)]);
}

/** Returns the terms of left = right. */
export function equate(left: readonly Term[], right: readonly Term[]): Term[] {
  return left.concat(right.map(([scalar, point]) => [-scalar, point]));
}

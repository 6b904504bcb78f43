import { mulAddUnsafe, pippenger, type CurvePoint, type CurvePointCons } from "@noble/curves/abstract/curve.js";
import { join, split } from "./bytes.ts";
import { demand, required } from "./failure.ts";
import type { Scalars } from "./scalars.ts";

/** An element of a group of prime order. Elements of different groups must not meet. */
export interface Point {
  add(other: Point): Point;
  subtract(other: Point): Point;
  /** Multiplies by a reduced scalar other than 0, which may be secret. */
  multiply(scalar: bigint): Point;
  equals(other: Point): boolean;
  is0(): boolean;
  toBytes(): Uint8Array;
}

/** An element times any integer. */
export type Term = readonly [scalar: bigint, point: Point];

export interface Group {
  /** The number of bytes in an element. */
  readonly size: number;
  readonly scalars: Scalars;
  readonly base: Point;
  readonly zero: Point;
  /** Returns undefined for anything but an element's one encoding. */
  decode(bytes: Uint8Array): Point | undefined;
  /** Adds up terms. Its time depends on the scalars, so they must be public. */
  sum(terms: readonly Term[]): Point;
}

/** Below this many terms, shared doublings beat Pippenger's buckets. */
const BUCKETS_FROM = 128;

/** Makes a group of one of noble's curves. */
export function curveGroup<P extends CurvePoint<unknown, P>>(
  curve: CurvePointCons<P>,
  size: number,
  scalars: Scalars,
): Group {
  return {
    size,
    scalars,
    base: curve.BASE,
    zero: curve.ZERO,
    decode(bytes) {
      try {
        return bytes.length === size ? curve.fromBytes(bytes) : undefined;
      } catch {
        return undefined;
      }
    },
    sum(terms) {
      const points = terms.map(([, point]) => point as P);
      const factors = terms.map(([scalar]) => scalars.reduce(scalar));
      return (terms.length < BUCKETS_FROM ? mulAddUnsafe : pippenger)(curve, points, factors);
    },
  };
}

/** Decodes an element other than the identity, or returns undefined. */
export function decodeProper(group: Group, bytes: Uint8Array): Point | undefined {
  const point = group.decode(bytes);
  return point?.is0() ? undefined : point;
}

/** Decodes exactly `count` elements, which may be the identity, or fails `check`. */
export function decodeAll(group: Group, bytes: Uint8Array, count: number, check: string): Point[] {
  demand(bytes.length === count * group.size, check, `${bytes.length} bytes are not ${count} elements`);
  return split(bytes, group.size).map((part) => required(group.decode(part), check, "an element does not decode"));
}

/** Like decodeAll, but the identity fails too. */
export function decodeAllProper(group: Group, bytes: Uint8Array, count: number, check: string): Point[] {
  const points = decodeAll(group, bytes, count, check);
  demand(!points.some((point) => point.is0()), check, "an element is the identity");
  return points;
}

export function encodeAll(points: readonly Point[]): Uint8Array {
  return join(points.map((point) => point.toBytes()));
}

/** Adds equally long vectors of elements, position by position. */
export function addVectors(vectors: readonly (readonly Point[])[]): Point[] {
  const total: Point[] = [];
  for (const vector of vectors) vector.forEach((point, i) => (total[i] = total[i]?.add(point) ?? point));
  return total;
}

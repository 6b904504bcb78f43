import { decodeAll, type Group, type Point } from "../protocol/group.ts";

/** A list of ciphertexts or shares, and the digest by which the record names it. It is decoded at most once. */
export class List {
  private decoded?: readonly Point[];

  constructor(
    readonly digest: Uint8Array,
    private readonly bytes: Uint8Array,
  ) {}

  /** Returns its elements, row after row. It fails `check` unless there are `count`, and all decode. */
  elements(group: Group, count: number, check: string): readonly Point[] {
    if (this.decoded?.length !== count) this.decoded = decodeAll(group, this.bytes, count, check);
    return this.decoded;
  }
}

/** What every proof of one election's mix shares. */
export interface Setting {
  readonly election: Uint8Array;
  readonly group: Group;
  /** The joint key Y₁ … Y_w. */
  readonly key: readonly Point[];
  /** N, the number of rows in each list. */
  readonly count: number;
}

/** Returns component c of each row of `size` elements. */
export function component(elements: readonly Point[], size: number, c: number): Point[] {
  return elements.filter((_, i) => i % size === c);
}

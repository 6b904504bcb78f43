import { demand } from "../protocol/failure.ts";
import type { Group, Point } from "../protocol/group.ts";

/** A list of ciphertexts, shares or plaintexts, and the digest by which the record names it. */
export class List {
  /** Whether every element is known to decode. */
  decodes = false;

  constructor(
    readonly digest: Uint8Array,
    readonly bytes: Uint8Array,
  ) {}

  /** Fails `check` unless the list has `count` elements. It returns the demand that they all decode. */
  holding(count: number, check: string): Decodable {
    demand(this.bytes.length === 32 * count, check, `${this.bytes.length} bytes are not ${count} elements`);
    return { list: this, check };
  }
}

/** A list that fails `check` unless all its elements decode. */
export interface Decodable {
  readonly list: List;
  readonly check: string;
}

/** What every proof about one stack's lists shares. */
export interface Setting {
  readonly election: Uint8Array;
  readonly group: Group;
  /** The joint key Y₁ … Y_w. */
  readonly key: readonly Point[];
  /** N, the number of rows in each list. */
  readonly count: number;
}

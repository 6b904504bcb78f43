/** The registrars' code keys, and which slots are struck or claimed (L11 to L15). */
import { rowsPerChunk, type Entry } from "../protocol/entry.ts";
import { demand } from "../protocol/failure.ts";
import { decodeProper } from "../protocol/group.ts";
import { at } from "../protocol/lists.ts";
import type { Election } from "../protocol/manifest.ts";

const KEYS_PER_CHUNK = rowsPerChunk(32);

interface CodeKey {
  readonly version: number;
  readonly key: Uint8Array;
}

class KeyList {
  length = 0;
  readonly blobs: { first: number; chunks: readonly Uint8Array[] }[] = [];
  readonly reissued = new Map<number, CodeKey>();

  current(slot: number): CodeKey {
    const { first, chunks } = at(
      this.blobs,
      this.blobs.findLastIndex((blob) => blob.first <= slot),
    );
    const chunk = at(chunks, Math.floor((slot - first) / KEYS_PER_CHUNK));
    const offset = 32 * ((slot - first) % KEYS_PER_CHUNK);
    return this.reissued.get(slot) ?? { version: 0, key: chunk.subarray(offset, offset + 32) };
  }
}

export class Roll {
  readonly claimed = new Set<number>();
  private readonly struck = new Set<number>();
  private readonly lists: KeyList[];

  constructor(private readonly election: Election) {
    this.lists = election.cards.registrar.map(() => new KeyList());
  }

  /** Whether every registrar has the same number of keys, which is not 0. */
  get ready(): boolean {
    return this.lists.every(({ length }) => length > 0 && length === at(this.lists, 0).length);
  }

  has(slot: number): boolean {
    return !this.struck.has(slot) && this.lists.every(({ length }) => slot < length);
  }

  /** Returns each registrar's current key for a slot on the roll. */
  keys(slot: number): CodeKey[] {
    return this.lists.map((list) => list.current(slot));
  }

  /** Checks a roll entry. Its rows must be supplied before the next entry. */
  extend({ party, first, keys }: Entry<"roll">): void {
    const list = at(this.lists, party);
    demand(first === list.length, "L11", `the rows start at slot ${first}, and the list has ${list.length}`);
    demand(keys.rows > 0 && first + keys.rows <= 1e9, "L11", "the roll gets no rows, or more than it may hold");
    list.length += keys.rows;
  }

  supply({ party, first }: Entry<"roll">, chunks: readonly Uint8Array[]): void {
    at(this.lists, party).blobs.push({ first, chunks });
  }

  strike({ slot }: Entry<"strike">): void {
    this.demandFree(slot, "L12");
    this.struck.add(slot);
  }

  reissue({ party, slot, version, key }: Entry<"reissue">): void {
    const list = at(this.lists, party);
    this.demandFree(slot, "L13");
    demand(version === list.current(slot).version + 1 && version <= 127, "L13", "the version is not the next");
    demand(decodeProper(this.election.suite.group, key), "L13", "the key is not a proper element");
    list.reissued.set(slot, { version, key });
  }

  private demandFree(slot: number, check: string): void {
    demand(this.has(slot) && !this.claimed.has(slot), check, `slot ${slot} is not free`);
  }
}

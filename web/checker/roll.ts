/** The registrars' code keys, and who is on the roll (L11 to L13, C6, C7, O1 to O4 and V4). */
import { sha256 } from "@noble/hashes/sha2.js";
import { equalBytes, hex, join, utf8 } from "../protocol/bytes.ts";
import { rowsPerChunk, type Entry } from "../protocol/entry.ts";
import { demand } from "../protocol/failure.ts";
import { decodeProper } from "../protocol/group.ts";
import { at, sum } from "../protocol/lists.ts";
import type { Election } from "../protocol/manifest.ts";

const SMALLEST_SECRET_BOX = 20;

interface CodeKey {
  readonly version: number;
  readonly key: Uint8Array;
}

/** One registrar's list. */
class KeyList {
  length = 0;
  reissues = 0;
  readonly blobs: { first: number; rowSize: number; chunks: readonly Uint8Array[] }[] = [];
  readonly reissued = new Map<number, CodeKey>();
  readonly removals = new Set<number>();

  row(slot: number): Uint8Array {
    const { first, rowSize, chunks } = at(
      this.blobs,
      this.blobs.findLastIndex((blob) => blob.first <= slot),
    );
    const perChunk = rowsPerChunk(rowSize);
    const offset = rowSize * ((slot - first) % perChunk);
    return at(chunks, Math.floor((slot - first) / perChunk)).subarray(offset, offset + rowSize);
  }

  current(slot: number): CodeKey {
    return this.reissued.get(slot) ?? { version: 0, key: this.row(slot).subarray(0, 32) };
  }
}

export class Roll {
  readonly claimed = new Set<number>();
  /** The index of each registrar's latest blob, in hexadecimal. */
  readonly indexes: string[] = [];
  /** The number of slots on the roll, by class. */
  members: readonly number[];
  /** The slots below this have joined the roll. */
  private joined = 0;
  /** Whether a change must wait for the officer's amend entry. */
  private approved = false;
  private hash: Uint8Array = new Uint8Array(32);
  private readonly struck = new Set<number>();
  private readonly lists: KeyList[];

  constructor(private readonly election: Election) {
    this.lists = election.cards.registrar.map(() => new KeyList());
    this.members = election.classes.map(() => 0);
  }

  /** Whether every registrar has the same number of keys, which is not 0. */
  get ready(): boolean {
    return this.lists.every(({ length }) => length > 0 && length === this.listed);
  }

  has(slot: number): boolean {
    return slot < this.joined && !this.struck.has(slot) && this.classOf(slot) !== undefined;
  }

  /** Returns the class of a slot that every registrar has listed, or undefined if it is disputed. */
  classOf(slot: number): number | undefined {
    const [first = 0, ...others] = this.lists.map((list) =>
      list
        .row(slot)
        .subarray(32)
        .reduce((n, byte) => 256 * n + byte, 0),
    );
    return first < this.election.classes.length && others.every((other) => other === first) ? first : undefined;
  }

  /** Returns each registrar's current key for a slot on the roll. */
  keys(slot: number): CodeKey[] {
    return this.lists.map((list) => list.current(slot));
  }

  /** Checks a roll entry. Its rows must be supplied before the next entry. */
  extend(entry: Entry<"roll">): void {
    const [{ first, keys }, list] = [entry, at(this.lists, entry.party)];
    demand(first === list.length, "L11", `the rows start at slot ${first}, and the list has ${list.length}`);
    const most = this.election.manifest.max_members ?? this.election.rules.defaultSlots;
    demand(keys.rows > 0 && first + keys.rows <= most, "L11", "the roll gets no rows, or more than it may hold");
    const room = !this.approved || first + keys.rows <= 2 * this.joined + 100_000;
    demand(room, "L11", "the list grows too far beyond the roll that the officer has agreed to");
    const { meeting, round } = this.election.manifest;
    demand(first === 0 || !(meeting ?? round), "V4", "a meeting's roll cannot grow");
    demand(!round || round.rolls[entry.party] === hex(keys.digest), "V4", "that is not the meeting's roll");
    this.indexes[entry.party] = hex(keys.digest);
    list.length += keys.rows;
    this.note(entry);
  }

  supply({ party, first, keys }: Entry<"roll">, chunks: readonly Uint8Array[]): void {
    at(this.lists, party).blobs.push({ first, rowSize: keys.rowSize, chunks });
    if (!this.approved) [this.members, this.joined] = [this.membersAfter(this.listed, []), this.listed];
  }

  strike(entry: Entry<"strike">): void {
    this.demandFree(entry.slot, "L12");
    this.members = this.membersAfter(this.joined, [entry.slot]);
    this.struck.add(entry.slot);
    this.note(entry);
  }

  reissue({ party, slot, version, key }: Entry<"reissue">): void {
    const list = at(this.lists, party);
    this.demandFree(slot, "L13");
    demand(version === list.current(slot).version + 1 && version <= 127, "L13", "the version is not the next");
    demand(decodeProper(this.election.suite.group, key), "L13", "the key is not a proper element");
    const room = !this.election.rules.boundedRoll || list.reissues < this.joined + 1000;
    demand(room, "L30", "the registrar has reissued too many codes");
    list.reissues++;
    list.reissued.set(slot, { version, key });
  }

  /** An approval of version 1 names no roll, and slots go on joining after it. */
  approve({ agreed }: Entry<"approve">): void {
    if (!agreed) return;
    const same = equalBytes(agreed.roll, this.hash) && agreed.members === sum(this.members);
    demand(same, "O1", "the officer approves another roll");
    this.checkFits(this.election);
    this.approved = true;
  }

  removal(entry: Entry<"removal">): void {
    const [{ slot }, list] = [entry, at(this.lists, entry.party)];
    const early = this.election.rules.earlyRemovals && this.joined <= slot && slot < list.length;
    if (!early) this.demandFree(slot, "O2");
    list.removals.add(slot);
    if (early && this.allRemove(slot)) this.struck.add(slot);
    this.note(entry);
  }

  amend({ added, struck, roll }: Entry<"amend">): void {
    const leaving = [...at(this.lists, 0).removals].filter((slot) => this.allRemove(slot) && this.isFree(slot));
    const members = this.membersAfter(this.listed, leaving);
    const joining = sum(members) - sum(this.members) + leaving.length;
    demand(joining + leaving.length > 0, "O3", "no change to the roll waits");
    const same = equalBytes(roll, this.hash) && added === joining && struck === leaving.length;
    demand(same, "O4", "the officer agrees to other changes than those that wait");
    this.checkVotes(members);
    [this.members, this.joined] = [members, this.listed];
    for (const slot of leaving) this.struck.add(slot);
  }

  private allRemove(slot: number): boolean {
    return this.lists.every(({ removals }) => removals.has(slot));
  }

  /** The number of slots that every registrar has listed. */
  private get listed(): number {
    return Math.min(...this.lists.map(({ length }) => length));
  }

  /** Returns each class's members as they would be if the slots below `joined` had joined, and some had been struck. */
  private membersAfter(joined: number, struck: readonly number[]): number[] {
    const members = [...this.members];
    const count = (slot: number, change: number) => {
      const index = this.classOf(slot);
      if (index !== undefined) members[index] = at(members, index) + change;
    };
    for (let slot = this.joined; slot < joined; slot++) if (!this.struck.has(slot)) count(slot, 1);
    for (const slot of struck) count(slot, -1);
    return members;
  }

  private checkVotes(members: readonly number[]): void {
    const votes = sum(this.election.classes.map(({ index, weight }) => weight * at(members, index)));
    demand(votes <= this.election.rules.mostVotes, "C6", "the members' weights add up to too many votes");
  }

  /** Checks the members against the weights and boxes of this election, or of one of its rounds. */
  checkFits({ classes, boxes }: Election): void {
    this.checkVotes(this.members);
    for (const box of boxes.filter((box) => boxes.length > 1 || box.classes.length < classes.length)) {
      const secret = sum(box.classes.map((index) => at(this.members, index))) >= SMALLEST_SECRET_BOX;
      const open = box.classes.every((index) => at(classes, index).openVotes);
      demand(secret || open, "C7", `box ${box.index} has too few members to keep a vote secret`);
    }
  }

  private note({ body }: Entry<"roll" | "strike" | "removal">): void {
    this.hash = sha256(join([utf8("hustings/v2/roll"), this.hash, body]));
  }

  isFree(slot: number): boolean {
    return this.has(slot) && !this.claimed.has(slot);
  }

  private demandFree(slot: number, check: string): void {
    demand(this.isFree(slot), check, `slot ${slot} is not free`);
  }
}

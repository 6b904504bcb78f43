/** The log's rules for the mix, which need no blob (C9, L25 to L29, L61 to L63, Q1, Q2, E9 and E10). */
import { equalBytes } from "../protocol/bytes.ts";
import { rowsPerChunk, type BlobName, type Entry, type Logged } from "../protocol/entry.ts";
import { demand, required } from "../protocol/failure.ts";
import { generate, majority, sum } from "../protocol/lists.ts";
import type { Election } from "../protocol/manifest.ts";
import type { Escrow } from "./escrow.ts";
import type { Poll } from "./poll.ts";
import { stacksOf, type Part, type Stack } from "./stacking.ts";

export type Shuffle = Entry<"completion" | "stand-in-shuffle">;
export type Decryption = Entry<"decryption" | "holder-decryption" | "custodian-decryption">;
export type Vote = Entry<"move" | "stand-in">;

/** Returns which partner made a shuffle, or undefined for a mixer alone (pairs.md). */
export function partnerOf(election: Election, entry: Shuffle): "first" | "second" | undefined {
  if (entry.kind !== "completion" || entry.salt.length === 0) return undefined;
  return (election.cards.mixer.length - entry.position) % 2 === 0 ? "first" : "second";
}

export function inputOf({ input, output }: Shuffle): BlobName {
  return { ...output, digest: input };
}

/** Returns the list between a partner and the other. */
export function middleOf(election: Election, entry: Shuffle): BlobName {
  return partnerOf(election, entry) === "first" ? entry.output : inputOf(entry);
}

/** The entries about one stack that the checker must judge, in log order. */
export class StackEntries implements Stack {
  readonly shuffles: Logged<Shuffle>[] = [];
  readonly middleLists: Logged<Entry<"middle-list">>[] = [];
  readonly decryptions: Logged<Decryption>[] = [];
  readonly digests: Logged<Entry<"shares-digest">>[] = [];
  readonly slices: Logged<Entry<"slice">>[] = [];
  readonly sliceProofs: Logged<Entry<"slice-proof">>[] = [];
  readonly count: number;

  constructor(
    readonly box: number,
    readonly width: number,
    readonly parts: Part[],
  ) {
    this.count = sum(parts.map(({ count }) => count));
  }
}

const LAST_NUMBER = 1000;

export class Mix {
  /** By their first boxes, in order. There are none before the close. */
  readonly stacks = new Map<number, StackEntries>();
  /** Every move and stand-in that carried, in log order. They apply to every stack. */
  readonly votes: Logged<Vote>[] = [];
  /** The open attempts, by mixer and stack. */
  private readonly open = new Map<string, Entry<"attempt">>();
  private readonly counters = new Map<string, number>();
  private readonly mixers: number;

  constructor(
    private readonly election: Election,
    private readonly poll: Poll,
    private readonly escrow: Escrow,
  ) {
    this.mixers = election.cards.mixer.length;
  }

  close(): void {
    const counts = this.poll.papers.map(({ length }) => length);
    for (const { box, width, parts } of stacksOf(this.election, counts))
      this.stacks.set(box, new StackEntries(box, width, parts));
  }

  /** Whether every mixer has a completion in some stack. */
  get isShuffledByAll(): boolean {
    return [...this.stacks.values()].some(
      ({ shuffles }) => new Set(shuffles.map(({ party }) => party)).size === this.mixers,
    );
  }

  attempt(entry: Entry<"attempt">): void {
    this.stackOf(entry);
    demand(!this.open.has(author(entry)), "L25", "the mixer has an open attempt");
    demand(entry.position < this.mixers, "L25", "the position is past the chain");
    this.advance(`attempts of ${author(entry)}`, entry.number, "L25");
    this.open.set(author(entry), entry);
  }

  completion(entry: Logged<Entry<"completion">>): void {
    const { position, input, m } = this.openAttempt(entry, "L26");
    const same = entry.position === position && equalBytes(entry.input, input) && entry.m === m;
    demand(same, "L26", "the statement is not that of the attempt");
    const partner = partnerOf(this.election, entry);
    const mayPair = entry.salt.length === 64 && entry.number === 1 && (partner === "first" || position > 0);
    demand(!partner || mayPair, "Q1", "the completion may not have this salt");
    this.checkSizes(entry, "L26");
    this.open.delete(author(entry));
    this.stackOf(entry).shuffles.push(entry);
  }

  middleList(entry: Logged<Entry<"middle-list">>): void {
    demand(entry.middle.rows === this.stackOf(entry).count, "Q2", "the list is not one row for each ballot");
    this.stackOf(entry).middleLists.push(entry);
  }

  abandon(entry: Entry<"abandon">): void {
    this.openAttempt(entry, "L27");
    this.open.delete(author(entry));
  }

  move(entry: Logged<Entry<"move">>): void {
    const [carried, votes] = [`moves of ${entry.target}`, `votes on ${entry.target} in ${entry.round}`];
    const current = entry.round === this.count(carried) && entry.round <= LAST_NUMBER;
    demand(current, "L28", "the round is not the current one");
    this.counters.set(votes, this.count(votes) + 1);
    if (this.count(votes) === majority(this.mixers)) {
      this.counters.set(carried, entry.round + 1);
      this.votes.push(entry);
    }
  }

  standIn(entry: Logged<Entry<"stand-in">>): void {
    if (this.escrow.standIn(entry)) this.votes.push(entry);
  }

  standInShuffle(entry: Logged<Entry<"stand-in-shuffle">>): void {
    demand(this.escrow.lost.size > 0, "E9", "no mixer is lost");
    this.checkSizes(entry, "E9");
    this.advance(`stand-in shuffles of ${author(entry)}`, entry.number, "E9");
    this.stackOf(entry).shuffles.push(entry);
  }

  decryption(entry: Logged<Decryption>): void {
    const check = entry.kind === "decryption" ? "L29" : "E10";
    if (entry.kind !== "decryption") {
      demand(this.escrow.lost.has(entry.lost), check, "the mixer is not lost");
      demand(entry.role === "custodian" || entry.party !== entry.lost, check, "the author is the lost mixer");
    }
    demand(entry.shares.rows === this.stackOf(entry).count, check, "the shares are not one row for each ballot");
    this.advance(`${entry.kind}s of ${author(entry)} for ${subject(entry)}`, entry.number, check);
    this.stackOf(entry).decryptions.push(entry);
  }

  sharesDigest(entry: Logged<Entry<"shares-digest">>): void {
    this.stackOf(entry).digests.push(entry);
  }

  slice(entry: Logged<Entry<"slice">>): void {
    const { digests, slices } = this.stackOf(entry);
    demand(digests.length === this.mixers, "L61", "a mixer has no digest of its shares");
    const [count, perChunk] = [this.stackOf(entry).count, rowsPerChunk(entry.plaintexts.rowSize)];
    const chunks = generate(Math.ceil(count / perChunk), (i) => Math.min(perChunk, count - i * perChunk));
    const rows = sum(chunks.filter((_, i) => i % this.mixers === sliceNumber(entry, this.mixers)));
    demand(entry.plaintexts.rows === rows, "L62", `the slice does not have ${rows} rows`);
    slices.push(entry);
  }

  sliceProof(entry: Logged<Entry<"slice-proof">>): void {
    const { slices, sliceProofs } = this.stackOf(entry);
    demand(slices.length === this.mixers, "L63", "a mixer has no slice");
    sliceProofs.push(entry);
  }

  private stackOf({ box }: { box: number }): StackEntries {
    return required(this.stacks.get(box), "C9", `box ${box} begins no stack`);
  }

  private openAttempt(entry: Entry<"completion" | "abandon">, check: string): Entry<"attempt"> {
    this.stackOf(entry);
    const attempt = this.open.get(author(entry));
    demand(attempt?.number === entry.number, check, `the mixer has no open attempt ${entry.number}`);
    return attempt;
  }

  private checkSizes(entry: Shuffle, check: string): void {
    const [{ output, proof }, ballots] = [entry, this.stackOf(entry).count];
    demand(output.rows === ballots, check, `the output has ${output.rows} rows, for ${ballots} ballots`);
    const perBallot = this.stackOf(entry).width === 1 ? 6 : 24;
    const most = this.election.rules.boundedProofs ? 2 ** 21 + perBallot * ballots : 2 ** 24 + 256 * ballots;
    demand(proof.rows <= most, check, "the proof is too long");
  }

  private count(name: string): number {
    return this.counters.get(name) ?? 0;
  }

  /** Demands that `number` is the next of a series. */
  private advance(series: string, number: number, check: string): void {
    demand(number === this.count(series) + 1 && number <= LAST_NUMBER, check, `the number ${number} is not the next`);
    this.counters.set(series, number);
  }
}

function author({ party, box }: { party: number; box: number }): string {
  return `${party} in box ${box}`;
}

/** Returns the index of the mixer whose part of the key a decryption is for. */
export function subject(entry: Decryption): number {
  return entry.kind === "decryption" ? entry.party : entry.lost;
}

/** Returns which of a stack's slices an entry holds, from 0. */
export function sliceNumber({ party, box }: Entry<"slice">, mixers: number): number {
  return (party + box) % mixers;
}

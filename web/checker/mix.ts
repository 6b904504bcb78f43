/** The log's rules for the mix, which need no blob (L25 to L29, E9 and E10). */
import { equalBytes } from "../protocol/bytes.ts";
import type { Entry } from "../protocol/entry.ts";
import { demand } from "../protocol/failure.ts";
import { majority } from "../protocol/lists.ts";
import type { Election } from "../protocol/manifest.ts";
import type { Escrow } from "./escrow.ts";
import type { Poll } from "./poll.ts";

export type Shuffle = Entry<"completion" | "stand-in-shuffle">;
export type Decryption = Entry<"decryption" | "holder-decryption" | "custodian-decryption">;
export type Vote = Entry<"move" | "stand-in">;

/** An entry, with its number in the log. */
export type Logged<E extends Entry> = E & { readonly index: number };

const LAST_NUMBER = 1000;

export class Mix {
  /** Every shuffle, and every move and stand-in that carried, in log order. */
  readonly events: Logged<Shuffle | Vote>[] = [];
  readonly decryptions: Logged<Decryption>[] = [];
  private readonly open = new Map<number, Entry<"attempt">>();
  private readonly counters = new Map<string, number>();

  constructor(
    private readonly election: Election,
    private readonly poll: Poll,
    private readonly escrow: Escrow,
  ) {}

  attempt(entry: Entry<"attempt">): void {
    demand(!this.open.has(entry.party), "L25", "the mixer has an open attempt");
    demand(entry.position < this.election.cards.mixer.length, "L25", "the position is past the chain");
    this.advance(`attempts of ${entry.party}`, entry.number, "L25");
    this.open.set(entry.party, entry);
  }

  completion(entry: Entry<"completion">, index: number): void {
    const { position, input, m } = this.openAttempt(entry, "L26");
    const same = entry.position === position && equalBytes(entry.input, input) && entry.m === m;
    demand(same, "L26", "the statement is not that of the attempt");
    this.checkSizes(entry, "L26");
    this.open.delete(entry.party);
    this.events.push({ ...entry, index });
  }

  abandon(entry: Entry<"abandon">): void {
    this.openAttempt(entry, "L27");
    this.open.delete(entry.party);
  }

  move(entry: Entry<"move">, index: number): void {
    const [carried, votes] = [`moves of ${entry.target}`, `votes on ${entry.target} in ${entry.round}`];
    demand(
      entry.round === this.count(carried) && entry.round <= LAST_NUMBER,
      "L28",
      "the round is not the current one",
    );
    this.counters.set(votes, this.count(votes) + 1);
    if (this.count(votes) === majority(this.election.cards.mixer.length)) {
      this.counters.set(carried, entry.round + 1);
      this.events.push({ ...entry, index });
    }
  }

  standIn(entry: Entry<"stand-in">, index: number): void {
    if (this.escrow.standIn(entry)) this.events.push({ ...entry, index });
  }

  standInShuffle(entry: Entry<"stand-in-shuffle">, index: number): void {
    demand(this.escrow.lost.size > 0, "E9", "no mixer is lost");
    this.checkSizes(entry, "E9");
    this.advance(`stand-in shuffles of ${entry.party}`, entry.number, "E9");
    this.events.push({ ...entry, index });
  }

  decryption(entry: Decryption, index: number): void {
    const check = entry.kind === "decryption" ? "L29" : "E10";
    if (entry.kind !== "decryption") {
      demand(this.escrow.lost.has(entry.lost), check, "the mixer is not lost");
      demand(entry.role === "custodian" || entry.party !== entry.lost, check, "the author is the lost mixer");
    }
    demand(entry.shares.rows === this.poll.ciphertexts.length, check, "the shares are not one row for each ballot");
    this.advance(`${entry.kind}s of ${entry.party} for ${subject(entry)}`, entry.number, check);
    this.decryptions.push({ ...entry, index });
  }

  private openAttempt({ party, number }: Entry<"completion" | "abandon">, check: string): Entry<"attempt"> {
    const attempt = this.open.get(party);
    demand(attempt?.number === number, check, `the mixer has no open attempt ${number}`);
    return attempt;
  }

  private checkSizes({ output, proof }: Shuffle, check: string): void {
    const ballots = this.poll.ciphertexts.length;
    demand(output.rows === ballots, check, `the output has ${output.rows} rows, for ${ballots} ballots`);
    demand(proof.rows <= 2 ** 24 + 256 * ballots, check, "the proof is too long");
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

/** Returns the index of the mixer whose part of the key a decryption is for. */
export function subject(entry: Decryption): number {
  return entry.kind === "decryption" ? entry.party : entry.lost;
}

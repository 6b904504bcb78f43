/** Finds the valid chain among the shuffles whose proofs hold (checker.md, pairs.md and custodians.md). */
import { equalBytes } from "../protocol/bytes.ts";
import type { Logged } from "../protocol/entry.ts";
import { at } from "../protocol/lists.ts";
import { partyName } from "../protocol/manifest.ts";
import { Fault } from "./fault.ts";
import type { List } from "./list.ts";
import type { Log } from "./log.ts";
import { partnerOf, type Shuffle, type Vote } from "./mix.ts";
import { disagreement, type ShuffleProof } from "./shuffle.ts";

/** A shuffle that has passed every check, or for a partner all but the middle checks. */
export interface Candidate {
  readonly entry: Logged<Shuffle>;
  readonly proof: ShuffleProof;
  /** Set once it has passed against both its lists. */
  alone?: { readonly output: List };
  /** The output of any but a first partner. */
  readonly output?: List;
}

export class Chain {
  readonly links: Candidate[] = [];
  readonly candidates: Candidate[] = [];
  private readonly published: Uint8Array[] = [];
  private order: number[];
  /** The custodians who voted for the open places. There are as many places as these. */
  private sponsors: readonly number[] = [];

  /** `last` starts as the first list. */
  constructor(
    private readonly log: Log,
    public last: List,
  ) {
    this.order = [...log.election.cards.mixer.keys()];
  }

  /** Takes the next entry, if it is a valid shuffle. */
  addShuffle(candidate: Candidate): void {
    this.candidates.push(candidate);
    this.grow();
  }

  /** Takes the next entry, if it publishes a middle list. */
  publish(digest: Uint8Array): void {
    this.published.push(digest);
    this.grow();
  }

  /** Takes the next entry, if it is a move or stand-in that carries. */
  addVote({ kind, target }: Vote): void {
    if (!this.order.includes(target) || this.hasLink("mixer", target)) return;
    this.order = this.order.filter((mixer) => mixer !== target);
    if (kind === "move") this.order.push(target);
    else if (this.sponsors.length === 0) this.sponsors = this.log.escrow.lost.get(target) ?? [];
    this.grow();
  }

  /** Makes check A12. */
  demandComplete(): void {
    if (this.complete) return;
    const mixer = this.order[this.links.length];
    const idle = this.sponsors.filter((custodian) => !this.hasLink("custodian", custodian));
    const party = mixer === undefined ? partyName("custodian", at(idle, 0)) : partyName("mixer", mixer);
    throw new Fault("A12", party, `the chain has no valid shuffle at position ${this.links.length}`);
  }

  private get complete(): boolean {
    return this.links.length === this.order.length + this.sponsors.length;
  }

  private hasLink(role: Shuffle["role"], party: number): boolean {
    return this.links.some(({ entry }) => entry.role === role && entry.party === party);
  }

  private fits({ role, party, position, input }: Shuffle, place: number, list: Uint8Array): boolean {
    if (position !== place || !equalBytes(input, list)) return false;
    const mixer = this.order[position];
    return mixer === undefined
      ? role === "custodian" && !this.hasLink(role, party)
      : role === "mixer" && party === mixer;
  }

  private grow(): void {
    while (!this.complete) {
      const due = this.candidates.filter(({ entry }) => this.fits(entry, this.links.length, this.last.digest));
      const [next] = due.flatMap((candidate) => this.joining(candidate) ?? []);
      if (!next) return;
      this.links.push(...next.links);
      this.last = next.output;
    }
  }

  /** Returns the links with which a candidate for the next place can join, and their output. */
  private joining(candidate: Candidate): { links: Candidate[]; output: List } | undefined {
    const [{ election }, { entry, proof, alone }] = [this.log, candidate];
    const middle = entry.output.digest;
    if (partnerOf(election, entry) !== "first" || this.published.some((list) => equalBytes(list, middle))) {
      return alone && { links: [candidate], output: alone.output };
    }
    const second = this.candidates.find(
      (other) =>
        partnerOf(election, other.entry) === "second" &&
        this.fits(other.entry, entry.position + 1, middle) &&
        !disagreement(proof, other.proof),
    );
    return second?.output && { links: [candidate, second], output: second.output };
  }
}

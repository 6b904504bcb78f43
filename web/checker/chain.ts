/** Finds the valid chain among the shuffles whose proofs hold (checker.md and custodians.md). */
import { equalBytes } from "../protocol/bytes.ts";
import { at } from "../protocol/lists.ts";
import { partyName } from "../protocol/manifest.ts";
import { Fault } from "./fault.ts";
import type { List } from "./list.ts";
import type { Log } from "./log.ts";
import type { Shuffle, Vote } from "./mix.ts";

export class Chain {
  readonly links: Shuffle[] = [];
  private readonly candidates: { shuffle: Shuffle; output: List }[] = [];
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
  addShuffle(shuffle: Shuffle, output: List): void {
    this.candidates.push({ shuffle, output });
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
    return this.links.some((link) => link.role === role && link.party === party);
  }

  private fits({ role, party, position, input }: Shuffle): boolean {
    if (position !== this.links.length || !equalBytes(input, this.last.digest)) return false;
    const mixer = this.order[position];
    return mixer === undefined
      ? role === "custodian" && !this.hasLink(role, party)
      : role === "mixer" && party === mixer;
  }

  private grow(): void {
    while (!this.complete) {
      const next = this.candidates.find(({ shuffle }) => this.fits(shuffle));
      if (!next) return;
      this.links.push(next.shuffle);
      this.last = next.output;
    }
  }
}

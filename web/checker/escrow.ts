/** Who holds shares of each mixer's key, and which mixers are lost (custodians.md). */
import type { Entry } from "../protocol/entry.ts";
import { demand, required } from "../protocol/failure.ts";
import type { Point } from "../protocol/group.ts";
import { at, generate, majority } from "../protocol/lists.ts";
import type { Election } from "../protocol/manifest.ts";
import { publicShare, verifyDeal } from "./deal.ts";
import { within } from "./fault.ts";

export const HOLDER_ROLES = ["mixer", "custodian"] as const;
export type HolderRole = (typeof HOLDER_ROLES)[number];

export class Escrow {
  readonly threshold: Readonly<Record<HolderRole, number>>;
  /** For each lost mixer, the custodians whose stand-ins made it so. */
  readonly lost = new Map<number, readonly number[]>();
  private readonly votes = new Map<number, readonly number[]>();
  /** Each holder's public share, by mixer and element, then by role and the holder's place. */
  private readonly shares = new Map<string, Record<HolderRole, Point[]>>();
  private holds = 0;

  constructor(private readonly election: Election) {
    const { mixer, custodian } = election.cards;
    this.threshold = {
      mixer: Math.max(mixer.length - 2, majority(mixer.length - 1)),
      custodian: majority(custodian.length),
    };
  }

  get ready(): boolean {
    const { mixer, custodian } = this.election.cards;
    return custodian.length === 0 || this.holds === mixer.length + custodian.length;
  }

  /** Returns the indexes of a mixer's holders in one role. A holder's number is its place in this list, from 1. */
  holders(mixer: number, role: HolderRole): number[] {
    return [...this.election.cards[role].keys()].filter((party) => role === "custodian" || party !== mixer);
  }

  /** Returns the keys under which a holder decrypts for a mixer. */
  holderKeys(mixer: number, role: HolderRole, party: number): Point[] {
    const place = this.holders(mixer, role).indexOf(party);
    return generate(this.election.width, (element) =>
      at(required(this.shares.get(`${mixer}/${element}`), "E6", "an escrow is missing")[role], place),
    );
  }

  deposit(entry: Entry<"escrow">, mixerKeys: readonly Point[] | undefined): void {
    demand(mixerKeys, "E2", "the mixer has no key");
    const [mixer, custodian] = [this.checkDeal(entry, "mixer"), this.checkDeal(entry, "custodian")];
    const whole = mixer.part.add(custodian.part).equals(at(mixerKeys, entry.element));
    demand(whole, "E5", "the two deals do not add up to the mixer's key");
    this.shares.set(`${entry.party}/${entry.element}`, { mixer: mixer.shares, custodian: custodian.shares });
  }

  hold(): void {
    const { cards, width } = this.election;
    demand(this.shares.size === cards.mixer.length * width, "E6", "an escrow is missing");
    this.holds++;
  }

  /** Returns whether the stand-in carries. */
  standIn({ party, target }: Entry<"stand-in">): boolean {
    const most = this.election.cards.mixer.length - this.threshold.mixer;
    demand(this.lost.has(target) || this.lost.size < most, "E8", "too many mixers would be lost");
    const votes = [...(this.votes.get(target) ?? []), party];
    this.votes.set(target, votes);
    const carries = votes.length === this.threshold.custodian;
    if (carries) this.lost.set(target, votes);
    return carries;
  }

  private checkDeal({ party, element, deals }: Entry<"escrow">, role: HolderRole) {
    const { group } = this.election.suite;
    const size = { threshold: this.threshold[role], holders: this.holders(party, role).length };
    const purpose = `escrow/${role}/${element}`;
    const sharing = { election: this.election.id, group, purpose, dealer: party + 1, ...size };
    const commitments = within("E3", () => verifyDeal(sharing, deals[role]));
    const shares = generate(size.holders, (place) => publicShare(group, commitments, place + 1));
    demand(!shares.some((share) => share.is0()), "E4", "a holder's public share is the identity");
    return { part: at(commitments, 0), shares };
  }
}

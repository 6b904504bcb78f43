/** The making of the issuers' key and the ballot key (L5 to L9). */
import { equalBytes, join } from "../protocol/bytes.ts";
import type { Entry } from "../protocol/entry.ts";
import { demand, required } from "../protocol/failure.ts";
import { decodeAllProper, encodeAll, type Point } from "../protocol/group.ts";
import { ballotKey, mixerKeyContext, type Keys } from "../protocol/keys.ts";
import { at } from "../protocol/lists.ts";
import type { Election } from "../protocol/manifest.ts";
import { verifyProof } from "../protocol/schnorr.ts";
import { issuerKeys, verifyDeal } from "./deal.ts";
import { within } from "./fault.ts";

export type JointKeys = Pick<Keys, "ballot" | "credential">;

export class Ceremony {
  /** The joint keys, once they are ready. */
  keys?: JointKeys;
  readonly mixerKeys = new Map<number, readonly Point[]>();
  private readonly deals: Point[][] = [];
  private issuerKeys?: Point[];
  private confirms = 0;
  private backups = 0;

  constructor(private readonly election: Election) {}

  /** Whether the keys are ready, and every mixer has a backup. */
  get complete(): boolean {
    return this.keys !== undefined && this.backups === this.election.cards.mixer.length;
  }

  deal({ party, deal }: Entry<"deal">): void {
    const { id, suite, manifest } = this.election;
    const size = { threshold: manifest.issuer_threshold, holders: manifest.issuers.length };
    const sharing = { election: id, group: suite.g2, purpose: "credential key", dealer: party + 1, ...size };
    this.deals.push(within("L5", () => verifyDeal(sharing, deal)));
  }

  confirm({ jointKey, publicShares }: Entry<"confirm">): void {
    demand(this.deals.length === this.election.cards.issuer.length, "L6", "not every issuer has dealt");
    this.issuerKeys ??= within("L6", () => issuerKeys(this.election.suite.g2, this.deals));
    const agrees = equalBytes(encodeAll(this.issuerKeys), join([jointKey, ...publicShares]));
    demand(agrees, "L6", "these are not the keys that the deals give");
    this.combine(this.confirms + 1, [...this.mixerKeys.values()]);
    this.confirms++;
  }

  mixerKey(entry: Entry<"mixer-key">): void {
    const { suite, layout } = this.election;
    within("L7", () => verifyProof(suite.group, mixerKeyContext(this.election, entry), entry.keys, entry.proof));
    const keys = decodeAllProper(suite.group, entry.keys, layout.width, "L7");
    this.combine(this.confirms, [...this.mixerKeys.values(), keys]);
    this.mixerKeys.set(entry.party, keys);
  }

  backup(entry: Entry<"backup">): void {
    const keys = encodeAll(required(this.mixerKeys.get(entry.party), "L8", "the mixer has no key"));
    within("L8", () =>
      verifyProof(this.election.suite.group, mixerKeyContext(this.election, entry), keys, entry.proof),
    );
    this.backups++;
  }

  private combine(confirms: number, mixerKeys: readonly (readonly Point[])[]): void {
    const { issuer, mixer } = this.election.cards;
    if (this.issuerKeys && confirms === issuer.length && mixerKeys.length === mixer.length) {
      this.keys = { ballot: ballotKey(mixerKeys), credential: at(this.issuerKeys, 0) };
    }
  }
}

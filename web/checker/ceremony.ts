/** The making of the issuers' keys and the ballot key (L5 to L9). */
import { sha256 } from "@noble/hashes/sha2.js";
import { equalBytes, join, uint, utf8 } from "../protocol/bytes.ts";
import { electionHas, makesKeysTogether, type Entry } from "../protocol/entry.ts";
import { demand, required } from "../protocol/failure.ts";
import { decodeAllProper, encodeAll, type Point } from "../protocol/group.ts";
import { ballotKey, keysAfter, mixerKeyContext, type JointKeys } from "../protocol/keys.ts";
import { at } from "../protocol/lists.ts";
import type { Election } from "../protocol/manifest.ts";
import { verifyProof } from "../protocol/schnorr.ts";
import { issuerKeys, verifyDeal } from "./deal.ts";
import { within } from "./fault.ts";
import { KeyTable } from "./keytable.ts";

/** The issuers' key generation for one class. */
interface Generation {
  /** Each deal's commitments. */
  readonly deals: Point[][];
  /** The joint key and each issuer's public share, encoded, from the first confirmation on. */
  keys?: Uint8Array;
}

export class Ceremony {
  /** Each class's keys, once all are ready. */
  keys?: readonly JointKeys[];
  readonly mixerKeys = new Map<number, readonly Point[]>();
  private readonly generations: Generation[];
  readonly table: KeyTable;
  /** Each class's joint key, as far as any issuer has confirmed it. */
  private jointKeys: Point[] = [];
  private confirms = 0;
  private backups = 0;

  constructor(private readonly election: Election) {
    this.generations = election.classes.map(() => ({ deals: [] }));
    this.table = new KeyTable(election);
  }

  /** Whether the keys are ready, and every mixer has any backup that it needs. */
  get complete(): boolean {
    const needed = electionHas(this.election, "backup") ? this.election.cards.mixer.length : 0;
    return this.keys !== undefined && this.backups === needed;
  }

  get ballotKey(): readonly Point[] | undefined {
    return this.keys?.[0]?.ballot;
  }

  deal(entry: Entry<"deal">): void {
    const { id, suite, manifest } = this.election;
    const own = uint(this.election.rules.indexSize, entry.class);
    const election = entry.class === 0 ? id : sha256(join([utf8("hustings/v2/class-key"), id, own]));
    const size = { threshold: manifest.issuer_threshold, holders: manifest.issuers.length };
    const sharing = { election, group: suite.g2, purpose: "credential key", dealer: entry.party + 1, ...size };
    at(this.generations, entry.class).deals.push(within("L5", () => verifyDeal(sharing, entry.deal)));
  }

  confirm(entry: Entry<"confirm">): void {
    const generation = at(this.generations, entry.class);
    demand(generation.deals.length === this.election.cards.issuer.length, "L6", "not every issuer has dealt");
    if (!generation.keys) {
      const keys = within("L6", () => issuerKeys(this.election.suite.g2, generation.deals));
      generation.keys = encodeAll(keys);
      this.jointKeys[entry.class] = at(keys, 0);
    }
    const agrees = equalBytes(generation.keys, join([entry.jointKey, ...entry.publicShares]));
    demand(agrees, "L6", "these are not the keys that the deals give");
    this.combine(this.confirms + 1, [...this.mixerKeys.values()]);
    this.confirms++;
  }

  confirmTable(entry: Entry<"table-confirm">): void {
    this.jointKeys = [...this.table.confirm(entry)];
    this.combine(this.confirms + 1, [...this.mixerKeys.values()]);
    this.confirms++;
  }

  mixerKey(entry: Entry<"mixer-key">): void {
    const { suite, width } = this.election;
    within("L7", () => verifyProof(suite.group, mixerKeyContext(this.election, entry), entry.keys, entry.proof));
    const keys = decodeAllProper(suite.group, entry.keys, width, "L7");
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

  restore(entry: Entry<"restore">): void {
    this.keys = this.keys?.map((keys) => keysAfter(this.election, keys, entry));
  }

  private combine(confirms: number, mixerKeys: readonly (readonly Point[])[]): void {
    const { issuer, mixer } = this.election.cards;
    const each = makesKeysTogether(this.election) ? 1 : this.generations.length;
    if (confirms < issuer.length * each || mixerKeys.length < mixer.length) return;
    const ballot = ballotKey(mixerKeys);
    this.keys = this.jointKeys.map((credential, index) => ({ class: index, ballot, credential }));
  }
}

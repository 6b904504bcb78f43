/** The bytes and signatures of the log's entries (log.md, and the chapters that add kinds to it). */
import { Cursor, fromUtf8, join, utf8 } from "./bytes.ts";
import { demand, required } from "./failure.ts";
import { isClub } from "./hosts.ts";
import { at, generate, majority } from "./lists.ts";
import { LAST_TIME, rollId, type Election, type Manifest, type Role } from "./manifest.ts";
import { isSignature } from "./signature.ts";
import { hasStamps, readStamp, STAMP_SIZE } from "./stamp.ts";

/** The build defines it for the voting page, which then has no code for meetings, or for kinds that no device reads. */
declare const VOTING_PAGE: true | undefined;

/** What a correct entry has in place of a contest, for the election's title. */
export const NO_CONTEST = 65535;

/** Names bulk data: `rows` rows of `rowSize` bytes, and the SHA-256 of their index. */
export interface BlobName {
  readonly rows: number;
  readonly rowSize: number;
  /** The number of chunks that each row is spread over. */
  readonly columns: number;
  readonly digest: Uint8Array;
}

export function rowsPerChunk(rowSize: number): number {
  return Math.floor(2 ** 20 / rowSize);
}

export function chunkCount({ rows, rowSize, columns }: Omit<BlobName, "digest">): number {
  return columns * Math.ceil(rows / rowsPerChunk(rowSize / columns));
}

/** The number of columns in a list of ciphertexts. */
export function columnsOfList({ rules }: Election, width: number): number {
  return rules.listsByColumn ? width + 1 : 1;
}

/** A cursor that knows the field types of an election's entries. */
class Fields extends Cursor {
  constructor(
    bytes: Uint8Array,
    readonly election: Election,
  ) {
    super(bytes, "L1");
  }

  /** Reads the index of a class. Version 1 leaves it out. */
  class(): number {
    const index = this.election.rules.classes ? this.uint(this.election.rules.indexSize) : 0;
    demand(index < this.election.classes.length, "L1", `the manifest has no class with the index ${index}`);
    return index;
  }

  /** Reads the class of a claim or ballot. A round may have no contest for some classes. */
  voter(): number {
    const index = this.class();
    if (typeof VOTING_PAGE === "undefined" && this.election.manifest.round)
      demand(at(this.election.classes, index).elements > 0, "L1", "the class has no vote in this round");
    return index;
  }

  /** Reads the index of a contest, or NO_CONTEST, which has every bit set. */
  contest(): number {
    const size = this.election.rules.indexSize;
    const index = this.uint(size);
    return index === 256 ** size - 1 ? NO_CONTEST : index;
  }

  /** Reads the root of a point of G1. Versions 1 and 2 leave it out. */
  root(): Uint8Array | undefined {
    return this.election.rules.roots ? this.take(48) : undefined;
  }

  /** Reads the index of a box. Version 1 leaves it out. */
  box(): number {
    const index = this.election.rules.classes ? this.uint(2) : 0;
    demand(index < this.election.boxes.length, "L1", `the election has no box with the index ${index}`);
    return index;
  }

  width(box: number): number {
    return at(this.election.boxes, box).layout.width;
  }

  index(role: Role): number {
    const index = this.uint(1);
    demand(index < this.election.cards[role].length, "L1", `the manifest has no ${role} with the index ${index}`);
    return index;
  }

  blob(rowSize: number, columns = 1): BlobName {
    const rows = this.uint(4);
    demand(chunkCount({ rows, rowSize, columns }) <= 524288, "L1", "a blob has too many chunks");
    return { rows, rowSize, columns, digest: this.take(32) };
  }

  ciphertexts(box: number): BlobName {
    const width = this.width(box);
    return this.blob(32 * (width + 1), columnsOfList(this.election, width));
  }
}

const nothing = () => ({});
const deadline = (f: Fields) => ({ deadline: f.uint(6) });
const slot = (f: Fields) => ({ slot: f.uint(4) });
const numbered = (f: Fields) => ({ number: f.uint(2), box: f.box() });
const statement = (f: Fields) => ({ ...numbered(f), position: f.uint(1), input: f.take(32), m: f.uint(2) });
const standInDecryption = (f: Fields) => ({ lost: f.index("mixer"), ...decryption(f) });
const approve = (f: Fields) => ({
  agreed: f.election.rules.fixedRoll ? { members: f.uint(4), roll: f.take(32) } : undefined,
});
const roll = (f: Fields) => ({
  first: f.uint(4),
  keys: f.blob(f.election.classes.length > 1 ? 32 + f.election.rules.indexSize : 32),
  draw: f.election.rules.draws ? f.take(16) : undefined,
});

function shuffle(f: Fields) {
  const start = statement(f);
  return { ...start, output: f.ciphertexts(start.box), proof: f.blob(1) };
}

function completion(f: Fields) {
  const start = shuffle(f);
  return { ...start, salt: f.election.rules.pairs ? f.sized() : new Uint8Array() };
}

function middleList(f: Fields) {
  const box = f.box();
  return { box, middle: f.ciphertexts(box) };
}

function decryption(f: Fields) {
  const { number, box } = numbered(f);
  return { number, box, list: f.take(32), shares: f.blob(32 * f.width(box)), proof: f.sized(), lot: f.sized() };
}

function slice(f: Fields) {
  const box = f.box();
  return { box, plaintexts: f.blob(32 * f.width(box)) };
}

function confirm(f: Fields) {
  return { class: f.class(), jointKey: f.take(96), publicShares: f.election.cards.issuer.map(() => f.take(96)) };
}

export const makesKeysTogether = ({ rules, classes }: Election) => rules.jointKeys && classes.length > 1;

/** The number of classes in each batch of keys but the last. */
export const keyBatchSize = ({ cards }: Election) => Math.min(64, Math.floor(320 / cards.issuer.length));

function keyBatch(f: Fields) {
  const [batch, size] = [f.uint(2), keyBatchSize(f.election)];
  const keys = Math.min(size, f.election.classes.length - batch * size);
  demand(keys > 0, "L1", "there is no such batch of keys");
  return { batch, keys };
}

function batchDeal(f: Fields) {
  const { batch, keys } = keyBatch(f);
  const { issuers, issuer_threshold } = f.election.manifest;
  return { batch, deal: f.take(issuers.length * (48 + 32 * keys) + 96 * issuer_threshold) };
}

function publicShares(f: Fields) {
  const { batch, keys } = keyBatch(f);
  return { batch, keys: generate(keys, () => f.take(96)), proof: f.take(128) };
}

function claim(f: Fields) {
  const start = {
    class: f.voter(),
    slot: f.uint(4),
    versions: f.take(f.election.cards.registrar.length),
    changes: f.election.rules.claimsNameChanges ? f.uint(4) : 0,
    blinded: f.take(48),
    root: f.root(),
    proof: f.take(64),
  };
  const hasMore = () => f.election.rules.datedClaims && !f.done;
  const bare = !hasMore();
  const deadline = bare ? 0 : f.uint(6);
  const stamp = hasMore() ? readStamp(f.election, f.take(STAMP_SIZE)) : undefined;
  demand(bare || deadline > 0 || stamp, "L1", "a claim has the deadline 0");
  return { ...start, deadline, stamp };
}

function ballot(f: Fields) {
  const { index, elements } = at(f.election.classes, f.voter());
  const [credential, signature, root] = [f.take(32), f.take(48), f.root()];
  const size = 32 * elements || f.left - 64; // A device may check a receipt of a class whose sheet it lacks.
  return { class: index, credential, signature, root, ciphertext: f.take(size), proof: f.take(64) };
}

function escrow(f: Fields) {
  const element = f.uint(1);
  demand(element < f.election.width, "L1", `a ballot has no element ${element}`);
  return { element, deals: { mixer: f.sized(), custodian: f.sized() } };
}

function withdraw(f: Fields) {
  const [contest, candidate] = [f.contest(), f.uint(2)];
  const { sheets, manifest } = f.election;
  demand(sheets ?? manifest.contests[contest]?.candidates?.[candidate - 1], "O5", "there is no such candidate");
  return { contest, candidate };
}

function correct(f: Fields) {
  const [number, contest, candidate, long] = [f.uint(2), f.contest(), f.uint(2), f.uint(1)];
  const named = f.election.manifest.contests[contest];
  const inContest = f.election.sheets ?? (named && long <= 1 && candidate <= (named.candidates?.length ?? 0));
  demand(contest === NO_CONTEST ? candidate === 0 && long === 0 : inContest, "O6", "there is no such text");
  return { number, contest, candidate, long: long === 1, language: fromUtf8(f.sized()), text: fromUtf8(f.sized()) };
}

const marks = (f: Fields) => ({ number: f.uint(2), class: f.class(), slots: generate(f.uint(2), () => f.uint(4)) });

function pile(f: Fields) {
  return { box: f.box(), contest: f.contest(), copies: f.uint(4), marks: generate(f.uint(2), () => f.uint(2)) };
}

const papers = (f: Fields) => ({ next: f.take(32), piles: generate(f.uint(2), () => pile(f)) });

function unseal(f: Fields) {
  const flag = f.election.rules.timeLimits ? f.uint(1) : 0;
  demand(flag <= 1, "L1", "an unseal entry has an unknown flag");
  return { incomplete: flag === 1 };
}

const CAUSES = ["unvouched", "without", "epoch", "split", "copy", "stated"] as const;

function risk(f: Fields) {
  const cause = required(CAUSES[f.uint(1)], "L1", "the cause of a risk is unknown");
  const time = f.uint(6);
  demand(time <= LAST_TIME, "L1", "the time of a risk is past the year 9999");
  return { cause, at: time, entries: f.uint(4) };
}

const FACTS = ["open", "works", "empty", "fresh"] as const;

function report(f: Fields) {
  const [time, bits] = [f.uint(6), f.uint(1)];
  demand(time <= LAST_TIME * 1000, "L1", "the time of a report is past the year 9999");
  demand(bits >> FACTS.length === 0, "L1", "a report has an unknown fact");
  return { at: time, facts: FACTS.filter((_, i) => (bits >> i) & 1) };
}

const BREAKS = ["outage", "entrance"] as const;

function postpone(f: Fields) {
  const start = { ...deadline(f), cause: required(BREAKS[f.uint(1)], "L1", "the cause of a postponement is unknown") };
  return { ...start, from: f.uint(6), until: f.uint(6) };
}

const reason = (f: Fields) => ({ reason: fromUtf8(f.sized()) });

function filed(f: Fields) {
  const [number, flag] = [f.uint(2), f.uint(1)];
  demand(flag <= 1, "L1", "a filed entry has an unknown flag");
  return { number, isVoid: flag === 1, size: f.uint(4), root: f.take(32) };
}

/** Each kind's number, its author, and the fields that follow the author's index. */
type Kinds = Record<string, readonly [number, Role | "voter", (f: Fields) => object]>;

/** Those that a member's device reads. */
const DEVICE_KINDS = {
  confirm: [3, "issuer", confirm],
  "mixer-key": [4, "mixer", (f) => ({ keys: f.take(32 * f.election.width), proof: f.take(64) })],
  open: [10, "board", nothing],
  claim: [11, "voter", claim],
  ballot: [12, "voter", ballot],
  extend: [13, "officer", deadline],
  stop: [14, "officer", nothing],
  "last-call": [15, "board", deadline],
  close: [16, "board", deadline],
  amend: [31, "officer", (f) => ({ added: f.uint(4), struck: f.uint(4), roll: f.take(32) })],
  withdraw: [32, "officer", withdraw],
  correct: [33, "officer", correct],
  "table-confirm": [42, "issuer", (f) => ({ root: f.take(32) })],
  restore: [80, "issuer", (f) => ({ salt: f.take(16), keys: f.election.classes.map(() => f.take(96)) })],
  postpone: [91, "board", postpone],
} as const satisfies Kinds;

const OTHER_KINDS = {
  start: [1, "officer", nothing],
  deal: [2, "issuer", (f) => ({ class: f.class(), deal: f.sized() })],
  backup: [5, "mixer", (f) => ({ proof: f.take(64) })],
  roll: [6, "registrar", roll],
  strike: [7, "registrar", slot],
  reissue: [8, "registrar", (f) => ({ slot: f.uint(4), version: f.uint(1), key: f.take(32) })],
  approve: [9, "officer", approve],
  attempt: [17, "mixer", (f) => ({ ...statement(f), sealedSeed: f.sized() })],
  completion: [18, "mixer", completion],
  abandon: [19, "mixer", numbered],
  move: [20, "mixer", (f) => ({ target: f.index("mixer"), round: f.uint(2) })],
  decryption: [21, "mixer", decryption],
  result: [22, "board", (f) => ({ list: f.take(32), count: f.take(32) })],
  escrow: [23, "mixer", escrow],
  "mixer-hold": [24, "mixer", nothing],
  "custodian-hold": [25, "custodian", nothing],
  "stand-in": [26, "custodian", (f) => ({ target: f.index("mixer") })],
  "stand-in-shuffle": [27, "custodian", shuffle],
  "holder-decryption": [28, "mixer", standInDecryption],
  "custodian-decryption": [29, "custodian", standInDecryption],
  removal: [30, "registrar", slot],
  consent: [34, "registrar", (f) => ({ change: f.take(32) })],
  "batch-deal": [40, "issuer", batchDeal],
  "public-shares": [41, "issuer", publicShares],
  delivery: [44, "registrar", (f) => ({ number: f.uint(2), sent: f.uint(4), unsent: f.uint(4) })],
  end: [45, "officer", deadline],
  restart: [50, "board", (f) => ({ epoch: f.uint(6) })],
  "shares-digest": [55, "mixer", (f) => ({ box: f.box(), list: f.take(32), digest: f.take(32) })],
  slice: [56, "mixer", slice],
  "slice-proof": [57, "mixer", (f) => ({ box: f.box(), sum: f.sized(), lot: f.sized() })],
  "middle-list": [58, "mixer", middleList],
  image: [65, "officer", (f) => ({ image: f.blob(1) })],
  unseal: [70, "board", unseal],
  marks: [71, "registrar", marks],
  attest: [72, "registrar", (f) => ({ number: f.uint(2), papers: f.take(32) })],
  papers: [73, "officer", papers],
  direction: [74, "chair", (f) => ({ contest: f.contest(), option: f.uint(1) })],
  "registrar-papers": [75, "registrar", papers],
  "replica-risk": [81, "board", risk],
  "issuer-risk": [82, "issuer", risk],
  report: [90, "board", report],
  "replica-end": [92, "board", deadline],
  notice: [100, "officer", (f) => ({ number: f.uint(2), agenda: f.sized(), start: f.take(64) })],
  countdown: [101, "officer", (f) => ({ number: f.uint(2), until: f.uint(6) })],
  filed: [102, "board", filed],
  adjourn: [103, "officer", (f) => ({ rounds: f.uint(2) })],
  void: [104, "officer", reason],
  "void-request": [105, "officer", reason],
  "replica-void": [106, "board", nothing],
} as const satisfies Kinds;

const KINDS = (
  typeof VOTING_PAGE === "undefined" ? { ...DEVICE_KINDS, ...OTHER_KINDS } : DEVICE_KINDS
) as typeof DEVICE_KINDS & typeof OTHER_KINDS;

export type Kind = keyof typeof KINDS;

/** Tells whether an election lacks a kind because it is, or is not, a meeting or a round. */
function meetingLacks({ meeting, round }: Manifest, kind: Kind): boolean {
  if (["notice", "countdown", "filed", "adjourn"].includes(kind)) return !meeting;
  if (["void", "void-request", "replica-void"].includes(kind)) return !round;
  if (["claim", "ballot", "stop", "last-call", "close"].includes(kind)) return !!meeting;
  if (["backup", "delivery", "image"].includes(kind)) return !!round;
  const changes = [
    "strike",
    "removal",
    "amend",
    "extend",
    "end",
    "withdraw",
    "correct",
    "consent",
    "direction",
    "restore",
  ];
  return changes.includes(kind) && !!(meeting ?? round);
}

export function electionHas(election: Election, kind: Kind): boolean {
  const { rules, hasSeal, manifest } = election;
  if (typeof VOTING_PAGE === "undefined" && meetingLacks(manifest, kind)) return false;
  if (kind === "report" || kind === "postpone" || kind === "replica-end") return hasStamps(election);
  if (kind === "deal" || kind === "confirm") return !makesKeysTogether(election);
  if (kind === "batch-deal" || kind === "public-shares" || kind === "table-confirm") return makesKeysTogether(election);
  if (kind === "unseal") return hasSeal;
  if (kind === "marks" || kind === "attest" || kind === "papers") return !!manifest.return_address;
  if (kind === "registrar-papers") return rules.timeLimits && !!manifest.return_address;
  if (kind === "restore") return rules.restores && isClub(manifest);
  if (kind === "replica-risk" || kind === "issuer-risk") return rules.loggedRisks;
  if (kind === "middle-list") return rules.pairs;
  if (kind === "consent") return rules.consent;
  return rules.changes || kindNumber(kind) < 30;
}

interface Envelope {
  /** The author's index in its role. It is 0 for the officer, the replicas together and a voter. */
  readonly party: number;
  /** The kind and the fields: the bytes that are signed. */
  readonly body: Uint8Array;
  readonly signatures: readonly { readonly signer: number; readonly signature: Uint8Array }[];
}

/** An entry of one of the kinds K, whose form is right and whose signatures are not yet checked. */
export type Entry<K extends Kind = Kind> = {
  [P in K]: { readonly kind: P; readonly role: (typeof KINDS)[P][1] } & Envelope & ReturnType<(typeof KINDS)[P][2]>;
}[K];

/** An entry, with its number in the log. */
export type Logged<E> = E & { readonly index: number };

const KIND_NAMES = new Map<number, Kind>(Object.entries(KINDS).map(([kind, [number]]) => [number, kind as Kind]));

export function kindNumber(kind: Kind): number {
  return KINDS[kind][0];
}

function readSignatures(f: Fields, role: Role | "voter", party: number, joint: boolean): Envelope["signatures"] {
  if (role === "voter") return [];
  if (!joint) return [{ signer: party, signature: f.take(64) }];
  return generate(majority(f.election.cards.board.length), () => ({ signer: f.index(role), signature: f.take(64) }));
}

/** Makes check L1. */
export function parseEntry(election: Election, bytes: Uint8Array): Entry {
  demand(bytes.length <= 65535, "L1", "the entry is too long");
  const f = new Fields(bytes, election);
  const kind = required(KIND_NAMES.get(f.uint(1)), "L1", "the kind of entry is unknown");
  const [, role, read] = KINDS[kind];
  demand(electionHas(election, kind), "L1", "this election has no such kind of entry");
  const joint = role === "board" && !["replica-risk", "report", "filed"].includes(kind);
  const party = role === "officer" || joint || role === "voter" ? 0 : f.index(role);
  const fields = read(f);
  const body = bytes.subarray(0, f.offset);
  const signatures = readSignatures(f, role, party, joint);
  f.end();
  return { kind, role, party, body, signatures, ...fields } as Entry;
}

/** Makes check L4. */
export function verifySignatures(election: Election, { role, body, signatures }: Entry): void {
  if (role === "voter") return;
  const message = join([utf8("hustings/v1/entry\0"), role === "registrar" ? rollId(election) : election.id, body]);
  let previous = -1;
  for (const { signer, signature } of signatures) {
    demand(signer > previous, "L4", "the replicas are not in rising order");
    demand(isSignature(at(election.cards[role], signer).signing_key, message, signature), "L4", "a signature is wrong");
    previous = signer;
  }
}

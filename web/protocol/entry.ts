/** The bytes and signatures of the log's entries (log.md and custodians.md). */
import { Cursor, join, utf8 } from "./bytes.ts";
import { demand, required } from "./failure.ts";
import { at, generate, majority } from "./lists.ts";
import type { Election, Role } from "./manifest.ts";
import { isSignature } from "./signature.ts";

/** Names bulk data: `rows` rows of `rowSize` bytes, and the SHA-256 of their index. */
export interface BlobName {
  readonly rows: number;
  readonly rowSize: number;
  readonly digest: Uint8Array;
}

export function rowsPerChunk(rowSize: number): number {
  return Math.floor(2 ** 20 / rowSize);
}

/** A cursor that knows the field types of an election's entries. */
class Fields extends Cursor {
  readonly width: number;

  constructor(
    bytes: Uint8Array,
    readonly election: Election,
  ) {
    super(bytes, "L1");
    this.width = election.layout.width;
  }

  index(role: Role): number {
    const index = this.uint(1);
    demand(index < this.election.cards[role].length, "L1", `the manifest has no ${role} with the index ${index}`);
    return index;
  }

  blob(rowSize: number): BlobName {
    const rows = this.uint(4);
    demand(rows <= 524288 * rowsPerChunk(rowSize), "L1", "a blob has too many chunks");
    return { rows, rowSize, digest: this.take(32) };
  }
}

const nothing = () => ({});
const deadline = (f: Fields) => ({ deadline: f.uint(6) });
const statement = (f: Fields) => ({ number: f.uint(2), position: f.uint(1), input: f.take(32), m: f.uint(2) });
const shuffle = (f: Fields) => ({ ...statement(f), output: f.blob(32 * (f.width + 1)), proof: f.blob(1) });
const standInDecryption = (f: Fields) => ({ lost: f.index("mixer"), ...decryption(f) });

function decryption(f: Fields) {
  return { number: f.uint(2), list: f.take(32), shares: f.blob(32 * f.width), proof: f.sized(), lot: f.sized() };
}

function confirm(f: Fields) {
  return { jointKey: f.take(96), publicShares: f.election.cards.issuer.map(() => f.take(96)) };
}

function claim(f: Fields) {
  return {
    slot: f.uint(4),
    versions: f.take(f.election.cards.registrar.length),
    blinded: f.take(48),
    proof: f.take(64),
  };
}

function ballot(f: Fields) {
  return { credential: f.take(32), signature: f.take(48), ciphertext: f.take(32 * (f.width + 1)), proof: f.take(64) };
}

function escrow(f: Fields) {
  const element = f.uint(1);
  demand(element < f.width, "L1", `a ballot has no element ${element}`);
  return { element, deals: { mixer: f.sized(), custodian: f.sized() } };
}

/** Each kind's number, its author, and the fields that follow the author's index. */
const KINDS = {
  start: [1, "officer", nothing],
  deal: [2, "issuer", (f) => ({ deal: f.sized() })],
  confirm: [3, "issuer", confirm],
  "mixer-key": [4, "mixer", (f) => ({ keys: f.take(32 * f.width), proof: f.take(64) })],
  backup: [5, "mixer", (f) => ({ proof: f.take(64) })],
  roll: [6, "registrar", (f) => ({ first: f.uint(4), keys: f.blob(32) })],
  strike: [7, "registrar", (f) => ({ slot: f.uint(4) })],
  reissue: [8, "registrar", (f) => ({ slot: f.uint(4), version: f.uint(1), key: f.take(32) })],
  approve: [9, "officer", nothing],
  open: [10, "board", nothing],
  claim: [11, "voter", claim],
  ballot: [12, "voter", ballot],
  extend: [13, "officer", deadline],
  stop: [14, "officer", nothing],
  "last-call": [15, "board", deadline],
  close: [16, "board", deadline],
  attempt: [17, "mixer", (f) => ({ ...statement(f), sealedSeed: f.sized() })],
  completion: [18, "mixer", shuffle],
  abandon: [19, "mixer", (f) => ({ number: f.uint(2) })],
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
} as const satisfies Record<string, readonly [number, Role | "voter", (f: Fields) => object]>;

export type Kind = keyof typeof KINDS;

interface Envelope {
  /** The author's index in its role. It is 0 for the officer, the replicas and a voter. */
  readonly party: number;
  /** The kind and the fields: the bytes that are signed. */
  readonly body: Uint8Array;
  readonly signatures: readonly { readonly signer: number; readonly signature: Uint8Array }[];
}

/** An entry of one of the kinds K, whose form is right and whose signatures are not yet checked. */
export type Entry<K extends Kind = Kind> = {
  [P in K]: { readonly kind: P; readonly role: (typeof KINDS)[P][1] } & Envelope & ReturnType<(typeof KINDS)[P][2]>;
}[K];

const KIND_NAMES = new Map<number, Kind>(Object.entries(KINDS).map(([kind, [number]]) => [number, kind as Kind]));

export function kindNumber(kind: Kind): number {
  return KINDS[kind][0];
}

function readSignatures(f: Fields, role: Role | "voter", party: number): Envelope["signatures"] {
  if (role === "voter") return [];
  if (role !== "board") return [{ signer: party, signature: f.take(64) }];
  return generate(majority(f.election.cards.board.length), () => ({ signer: f.index(role), signature: f.take(64) }));
}

/** Makes check L1. */
export function parseEntry(election: Election, bytes: Uint8Array): Entry {
  demand(bytes.length <= 65535, "L1", "the entry is too long");
  const f = new Fields(bytes, election);
  const kind = required(KIND_NAMES.get(f.uint(1)), "L1", "the kind of entry is unknown");
  const [, role, read] = KINDS[kind];
  const party = role === "officer" || role === "board" || role === "voter" ? 0 : f.index(role);
  const fields = read(f);
  const body = bytes.subarray(0, f.offset);
  const signatures = readSignatures(f, role, party);
  f.end();
  return { kind, role, party, body, signatures, ...fields } as Entry;
}

/** Makes check L4. */
export function verifySignatures(election: Election, { role, body, signatures }: Entry): void {
  if (role === "voter") return;
  const message = join([utf8("hustings/v1/entry\0"), election.id, body]);
  let previous = -1;
  for (const { signer, signature } of signatures) {
    demand(signer > previous, "L4", "the replicas are not in rising order");
    demand(isSignature(at(election.cards[role], signer).signing_key, message, signature), "L4", "a signature is wrong");
    previous = signer;
  }
}

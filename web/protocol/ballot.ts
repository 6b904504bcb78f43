/** The two entries that a voter makes: the claim and the ballot (log.md). */
import { join, uint } from "./bytes.ts";
import { orderCodes, type Code } from "./code.ts";
import { encrypt } from "./elgamal.ts";
import { kindNumber } from "./entry.ts";
import { decodeAllProper, encodeAll } from "./group.ts";
import type { JointKeys } from "./keys.ts";
import { at } from "./lists.ts";
import type { Election } from "./manifest.ts";
import type { Marks } from "./marks.ts";
import { prove } from "./schnorr.ts";
import type { Stamp } from "./stamp.ts";
import { Transcript } from "./transcript.ts";

/** Starts the transcript of a voter's proof. From version 2 on, it binds the class and the issuers' key for it. */
function voterContext(kind: "claim" | "ballot", { id, rules }: Election, keys: JointKeys): Transcript {
  const context = Transcript.start(`hustings/v1/${kind}`, id);
  if (!rules.classes) return context;
  return context.append("class", keys.class).append("issuers", keys.credential.toBytes());
}

/** What a claim says of the poll. Two claims that differ only in their terms and proofs are the same claim. */
export interface Terms {
  /** The number of withdrawals and corrections that the device has seen. */
  readonly changes: number;
  /** It is 0 unless the poll was extended after a last call. */
  readonly deadline: number;
  /** It is needed after the last call, and allowed before it. */
  readonly stamp?: Stamp;
}

/** Returns a function that gives the transcript of any claim of one class. */
export function claimContexts(election: Election, keys: JointKeys) {
  const context = voterContext("claim", election, keys);
  return (slot: number, versions: Uint8Array, blinded: Uint8Array, { changes, deadline, stamp }: Terms) => {
    const own = context.copy().append("slot", slot).append("versions", versions);
    if (election.rules.claimsNameChanges) own.append("changes", changes);
    own.append("blinded", blinded);
    if (deadline) own.append("deadline", deadline);
    return stamp ? own.append("stamp", stamp.bytes) : own;
  };
}

/** Returns a function that gives the transcript of any ballot of one class. */
export function ballotContexts(election: Election, keys: JointKeys) {
  const context = voterContext("ballot", election, keys);
  for (const y of keys.ballot) context.append("key", y.toBytes());
  return (ciphertext: Uint8Array) => context.copy().append("ciphertext", ciphertext);
}

/** Returns an entry's kind and, from version 2 on, its class. */
function head(kind: "claim" | "ballot", { rules }: Election, keys: JointKeys): Uint8Array {
  return Uint8Array.of(kindNumber(kind), ...(rules.classes ? uint(rules.indexSize, keys.class) : []));
}

/** Returns a point of G1 as an entry holds it: from version 3 on, with its root. */
function withRoot({ rules, suite }: Election, encoded: Uint8Array): Uint8Array {
  if (!rules.roots) return encoded;
  return join([encoded, suite.rootOf(at(decodeAllProper(suite.g1, encoded, 1, "B1"), 0))]);
}

/** Makes a claim entry. It throws a RangeError unless it has one code from each registrar, all of one member. */
export function makeClaim(
  election: Election,
  keys: JointKeys,
  codes: readonly Code[],
  blinded: Uint8Array,
  terms: Terms = { changes: 0, deadline: 0 },
): Uint8Array {
  const { slot, class: own, versions, secrets } = orderCodes(election, codes);
  if (own !== keys.class) throw new RangeError("the codes are for another class than the keys");
  const proof = prove(election.suite.group, claimContexts(election, keys)(slot, versions, blinded, terms), secrets);
  const changes = election.rules.claimsNameChanges ? [uint(4, terms.changes)] : [];
  const end = terms.deadline || terms.stamp ? [proof, uint(6, terms.deadline)] : [proof];
  if (terms.stamp) end.push(terms.stamp.bytes);
  return join([
    head("claim", election, keys),
    uint(4, slot),
    versions,
    ...changes,
    withRoot(election, blinded),
    ...end,
  ]);
}

/** A ballot's ciphertexts, and the randomness of each. */
export interface Papers {
  readonly ciphertext: Uint8Array;
  readonly r: readonly bigint[];
}

/**
 * Encrypts a paper for each box of a class, each with its scalar in `r`. `marks` has an item for every contest of the
 * manifest. It throws a RangeError for marks that the rules do not allow, or that are outside the class's contests.
 */
export function encryptMarks(
  { suite: { group }, classes }: Election,
  keys: JointKeys,
  marks: Marks,
  r: readonly bigint[],
): Papers {
  const { boxes, contests } = at(classes, keys.class);
  if (marks.some((marked, contest) => marked.length > 0 && !contests.includes(contest))) {
    throw new RangeError("a ballot has marks in a contest of another class");
  }
  const rows = boxes.map(({ layout, contests }, i) => {
    const own = contests.map((contest) => at(marks, contest));
    return encrypt(group, keys.ballot.slice(0, layout.width), layout.toPlaintext(group, own), at(r, i));
  });
  return { ciphertext: encodeAll(rows.flat()), r };
}

export interface BallotParts extends Papers {
  readonly credentialSecret: bigint;
  /** The issuers' signature on the credential. */
  readonly signature: Uint8Array;
}

/** Makes a ballot entry. The same parts always give the same bytes. */
export function makeBallot(election: Election, keys: JointKeys, parts: BallotParts): Uint8Array {
  const { group } = election.suite;
  const { ciphertext, r, credentialSecret, signature } = parts;
  const proof = prove(group, ballotContexts(election, keys)(ciphertext), [...r, credentialSecret]);
  const credential = group.base.multiply(credentialSecret).toBytes();
  return join([head("ballot", election, keys), credential, withRoot(election, signature), ciphertext, proof]);
}

/** The two entries that a voter makes: the claim and the ballot (log.md). */
import { join, uint } from "./bytes.ts";
import type { Code } from "./code.ts";
import { encrypt } from "./elgamal.ts";
import { kindNumber } from "./entry.ts";
import { encodeAll, type Point } from "./group.ts";
import type { Election } from "./manifest.ts";
import type { Marks } from "./marks.ts";
import { prove } from "./schnorr.ts";
import { Transcript } from "./transcript.ts";

export function claimContext(election: Election, slot: number, versions: Uint8Array, blinded: Uint8Array): Transcript {
  return Transcript.start("hustings/v1/claim", election.id)
    .append("slot", slot)
    .append("versions", versions)
    .append("blinded", blinded);
}

/** Returns the start of a ballot's transcript, to which the field `ciphertext` is added. */
export function ballotContext(election: Election, key: readonly Point[]): Transcript {
  const context = Transcript.start("hustings/v1/ballot", election.id);
  for (const y of key) context.append("key", y.toBytes());
  return context;
}

/** Makes a claim entry. It throws a RangeError unless it has one code from each registrar, all of one slot. */
export function makeClaim(election: Election, codes: readonly Code[], blinded: Uint8Array): Uint8Array {
  const ordered = [...codes].sort((a, b) => a.registrar - b.registrar);
  const slot = ordered[0]?.slot ?? 0;
  const complete = ordered.length === election.cards.registrar.length;
  if (!complete || ordered.some((code, i) => code.registrar !== i || code.slot !== slot)) {
    throw new RangeError("a claim needs one code from each registrar, all of one member");
  }
  const versions = Uint8Array.from(ordered, (code) => code.version);
  const secrets = ordered.map((code) => code.secret);
  const proof = prove(election.suite.group, claimContext(election, slot, versions, blinded), secrets);
  return join([uint(1, kindNumber("claim")), uint(4, slot), versions, blinded, proof]);
}

/** Returns the bytes of the ciphertext of some marks. Draw r with `suite.group.scalars.random()`, and use it once. */
export function encryptMarks({ suite, layout }: Election, key: readonly Point[], marks: Marks, r: bigint): Uint8Array {
  return encodeAll(encrypt(suite.group, key, layout.toPlaintext(suite.group, marks), r));
}

export interface BallotParts {
  readonly ciphertext: Uint8Array;
  /** The ciphertext's randomness. */
  readonly r: bigint;
  readonly credentialSecret: bigint;
  /** The issuers' signature on the credential. */
  readonly signature: Uint8Array;
}

/** Makes a ballot entry. The same parts always give the same bytes. */
export function makeBallot(election: Election, key: readonly Point[], parts: BallotParts): Uint8Array {
  const { group } = election.suite;
  const { ciphertext, r, credentialSecret, signature } = parts;
  const proof = prove(group, ballotContext(election, key).append("ciphertext", ciphertext), [r, credentialSecret]);
  const credential = group.base.multiply(credentialSecret).toBytes();
  return join([uint(1, kindNumber("ballot")), credential, signature, ciphertext, proof]);
}

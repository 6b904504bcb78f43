import { join } from "./bytes.ts";
import { demand, required } from "./failure.ts";
import { decodeAllProper, decodeProper, encodeAll, type Group, type Point, type Term } from "./group.ts";
import { at } from "./lists.ts";
import type { Transcript } from "./transcript.ts";

/** Returns c¹ … c^count. */
function challenges(group: Group, context: Transcript, publics: Uint8Array, commitment: Uint8Array): bigint[] {
  const c = context
    .copy()
    .append("schnorr/publics", publics)
    .append("schnorr/commitment", commitment)
    .challenge("schnorr/challenge", group.scalars);
  return group.scalars.powers(c, publics.length / group.size + 1).slice(1);
}

/** Proves knowledge of the secrets. The nonce is derived, so a retry makes the same 64 bytes. */
export function prove(group: Group, context: Transcript, secrets: readonly bigint[]): Uint8Array {
  const { scalars, base } = group;
  const publics = encodeAll(secrets.map((secret) => base.multiply(secret)));
  const derivation = context.copy().append("schnorr/publics", publics);
  for (const secret of secrets) derivation.append("schnorr/secret", scalars.encode(secret));
  const nonce = derivation.challenge("schnorr/nonce", scalars);
  const commitment = base.multiply(nonce).toBytes();
  const response = challenges(group, context, publics, commitment).reduce((s, c, i) => s + c * at(secrets, i), nonce);
  return join([commitment, scalars.encode(scalars.reduce(response))]);
}

/** Makes checks K1 and K2. It returns the decoded `publics`, and the terms that add up to the identity if K3 holds. */
export function readProof(
  group: Group,
  context: Transcript,
  publics: Uint8Array,
  proof: Uint8Array,
): { points: Point[]; terms: Term[] } {
  const points = decodeAllProper(group, publics, Math.max(1, Math.floor(publics.length / group.size)), "K1");
  const commitment = proof.subarray(0, group.size);
  const R = required(decodeProper(group, commitment), "K1", "the proof's commitment is not a proper element");
  const s = required(group.scalars.decode(proof.subarray(group.size)), "K2", "the proof's response is not a scalar");
  const powers = challenges(group, context, publics, commitment);
  return { points, terms: [[-s, group.base], [1n, R], ...points.map((point, i): Term => [at(powers, i), point])] };
}

/** Makes checks K1 to K3 on a proof for the encoded elements `publics`. */
export function verifyProof(group: Group, context: Transcript, publics: Uint8Array, proof: Uint8Array): void {
  demand(
    group.sum(readProof(group, context, publics, proof).terms).is0(),
    "K3",
    "the proof of knowledge does not hold",
  );
}

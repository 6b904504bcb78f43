/** Checks decryption shares, and turns them into plaintexts (decryption.md). */
import { equate, firstFalseEquation, zip } from "../protocol/batch.ts";
import { demand, Failure, required } from "../protocol/failure.ts";
import { addVectors, decodeAll, encodeAll, type Point, type Term } from "../protocol/group.ts";
import { at, generate } from "../protocol/lists.ts";
import { Transcript, weights } from "../protocol/transcript.ts";
import { component, type List, type Setting } from "./list.ts";

export interface DecryptionStatement extends Setting {
  readonly prover: string;
  /** The prover's own keys X₁ … X_w. */
  readonly keys: readonly Point[];
  readonly list: List;
  readonly shares: List;
}

/** Makes checks D1 to D5, and returns the shares. */
export function verifyDecryption(statement: DecryptionStatement, proof: Uint8Array): readonly Point[] {
  const { election, group, key, count, prover, keys } = statement;
  const w = key.length;
  demand(keys.length === w && proof.length === 96, "D1", "the keys or the proof have the wrong length");
  const commitments = decodeAll(group, proof.subarray(0, 64), 2, "D1");
  const s = required(group.scalars.decode(proof.subarray(64)), "D1", "the proof's response is not a scalar");
  const R = component(statement.list.elements(group, count * (w + 1), "D2"), w + 1, 0);
  const shares = statement.shares.elements(group, count * w, "D3");

  const transcript = Transcript.start("hustings/decryption/1", election)
    .append("prover", prover)
    .append("keys", encodeAll(keys))
    .append("count", count)
    .append("list", statement.list.digest)
    .append("shares", statement.shares.digest);
  const rowWeights = weights(transcript.digest("weights"), count);
  const gammas = group.scalars.powers(transcript.challenge("gamma", group.scalars), w);
  const h = transcript.append("commitments", proof.subarray(0, 64)).challenge("c", group.scalars);

  const hX = keys.map((X, c): Term => [h * at(gammas, c), X]);
  const sR = R.map((point, p): Term => [s * at(rowWeights, p), point]);
  const hD = shares.map((D, i): Term => [h * at(rowWeights, Math.floor(i / w)) * at(gammas, i % w), D]);
  const wrong = firstFalseEquation(group, [
    { check: "D4", terms: equate([[s, group.base]], [[1n, at(commitments, 0)], ...hX]) },
    { check: "D5", terms: equate(sR, [[1n, at(commitments, 1)], ...hD]) },
  ]);
  if (wrong) throw new Failure(wrong.check, "the proof of the decryption does not hold");
  return shares;
}

/** One party's checked shares, and its coefficient λ. */
export interface Part {
  readonly coefficient: bigint;
  readonly keys: readonly Point[];
  readonly shares: readonly Point[];
}

/** Makes check D6, and returns each row's plaintext. */
export function plaintexts({ group, key, count }: Setting, list: List, parts: readonly Part[]): Point[][] {
  const w = key.length;
  const whole = parts.filter(({ coefficient }) => coefficient === 1n);
  const scaled = parts.filter(({ coefficient }) => coefficient !== 1n);
  const coefficients = scaled.map(({ coefficient }) => coefficient);

  function combine(field: "keys" | "shares", length: number): Point[] {
    const scaledSum = (i: number) =>
      group.sum(
        zip(
          coefficients,
          scaled.map((part) => at(part[field], i)),
        ),
      );
    return addVectors([generate(length, scaledSum), ...whole.map((part) => part[field])]);
  }

  const covered = combine("keys", w).every((sum, c) => sum.equals(at(key, c)));
  demand(covered, "D6", "the parties' keys do not add up to the joint key");
  const [ciphertexts, masks] = [list.elements(group, count * (w + 1), "D2"), combine("shares", count * w)];
  return generate(count, (p) =>
    generate(w, (c) => at(ciphertexts, p * (w + 1) + c + 1).subtract(at(masks, p * w + c))),
  );
}

/** Reads the proof of some decryption shares, and turns shares into plaintexts (decryption.md). */
import { sha256 } from "@noble/hashes/sha2.js";
import { equate } from "../protocol/batch.ts";
import { join } from "../protocol/bytes.ts";
import { demand, required } from "../protocol/failure.ts";
import { decodeAll, encodeAll, type Point, type Term } from "../protocol/group.ts";
import { at } from "../protocol/lists.ts";
import { Transcript, weights } from "../protocol/transcript.ts";
import { partOf, type Batch, type Proof } from "./batch.ts";
import { within } from "./fault.ts";
import { List, type Setting } from "./list.ts";

export interface Decrypter extends Setting {
  readonly prover: string;
  /** The prover's own keys X₁ … X_w. */
  readonly keys: readonly Point[];
}

export interface DecryptionStatement extends Decrypter {
  readonly list: List;
  readonly shares: List;
}

/** Makes check D1, and returns checks D2 to D5. */
export function readDecryption(statement: DecryptionStatement, proof: Uint8Array): Proof {
  const { election, group, key, count, prover, keys, list, shares } = statement;
  const w = key.length;
  demand(keys.length === w && proof.length === 96, "D1", "the keys or the proof have the wrong length");
  const commitments = decodeAll(group, proof.subarray(0, 64), 2, "D1");
  const s = required(group.scalars.decode(proof.subarray(64)), "D1", "the proof's response is not a scalar");
  const lists = [list.holding(count * (w + 1), "D2"), shares.holding(count * w, "D3")];

  const transcript = Transcript.start("hustings/decryption/1", election)
    .append("prover", prover)
    .append("keys", encodeAll(keys))
    .append("count", count)
    .append("list", list.digest)
    .append("shares", shares.digest);
  const rowWeights = weights(transcript.digest("weights"), count);
  const gammas = group.scalars.powers(transcript.challenge("gamma", group.scalars), w);
  const h = transcript.append("commitments", proof.subarray(0, 64)).challenge("c", group.scalars);

  const hX = keys.map((X, c): Term => [h * at(gammas, c), X]);
  const times = (factor: bigint) => rowWeights.map((weight) => factor * weight);
  const sR = { list, component: 0, scalars: times(s) };
  const minusHD = gammas.map((gamma, component) => ({ list: shares, component, scalars: times(-h * gamma) }));
  const message = "the proof of the decryption does not hold";
  return {
    lists,
    equations: [
      { check: "D4", message, terms: equate([[s, group.base]], [[1n, at(commitments, 0)], ...hX]) },
      { check: "D5", message, terms: [[-1n, at(commitments, 1)]], columns: [sR, ...minusHD] },
    ],
  };
}

/** Returns a list of one row, which is named by its plain hash. */
function singleRow(bytes: Uint8Array): List {
  return new List(sha256(bytes), bytes);
}

/** Returns the list of the one ciphertext (base, O, …, O). */
export function rowOf(base: Point, width: number): List {
  return singleRow(join([base.toBytes(), new Uint8Array(32 * width)]));
}

/** Reads a party's shares of a single row and their proof, which fail `check` unless they are right. */
export function readRowShares(check: string, decrypter: Decrypter, list: List, bytes: Uint8Array) {
  const size = 32 * decrypter.keys.length;
  demand(bytes.length === size + 96, check, "the shares and their proof have the wrong length");
  const shares = singleRow(bytes.subarray(0, size));
  const proof = within(check, () => readDecryption({ ...decrypter, count: 1, list, shares }, bytes.subarray(size)));
  return { shares, proof: partOf(check, proof) };
}

/** One party's checked shares, and its coefficient λ. */
export interface Part {
  readonly coefficient: bigint;
  readonly keys: readonly Point[];
  readonly shares: List;
}

/** Makes check D6, and returns the plaintexts of a list, row after row. */
export async function plaintexts(batch: Batch, key: readonly Point[], list: List, parts: readonly Part[]) {
  const { suite, workers } = batch;
  const width = key.length;
  const sum = (c: number) => suite.group.sum(parts.map(({ coefficient, keys }) => [coefficient, at(keys, c)]));
  const covered = key.every((y, c) => sum(c).equals(y));
  demand(covered, "D6", "the parties' keys do not add up to the joint key");
  const jobs = workers.ranges(list.bytes.length / (32 * (width + 1)), 32, 2048).map(([from, to]) => {
    const rows = ({ bytes }: List, size: number) => bytes.slice(32 * size * from, 32 * size * to);
    const own = parts.map(({ coefficient, shares }) => ({ coefficient, shares: rows(shares, width) }));
    return workers.run("open", { suite: suite.name, width, ciphertexts: rows(list, width + 1), parts: own });
  });
  return join(await Promise.all(jobs));
}

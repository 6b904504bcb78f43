/** Signed checkpoints and receipts (record.md). */
import { sha256 } from "@noble/hashes/sha2.js";
import { equalBytes, fromBase64, fromHex, hex, join, utf8 } from "./bytes.ts";
import { demand, required } from "./failure.ts";
import { at } from "./lists.ts";
import type { Election } from "./manifest.ts";
import { inclusionRoot, leafHash, type Tree } from "./merkle.ts";
import { isSignature } from "./signature.ts";

export interface Checkpoint extends Tree {
  /** The indexes, from 0, of the replicas that signed. */
  readonly signers: readonly number[];
}

export interface Receipt extends Checkpoint {
  readonly index: number;
  readonly entry: Uint8Array;
}

/** Decodes a hash in base 64, or fails `check`. */
export function readHash(text: string, check: string): Uint8Array {
  const hash = fromBase64(text);
  demand(hash?.length === 32, check, "a hash is not 32 bytes in base 64");
  return hash;
}

function readSignature(election: Election, line: string) {
  const [, name = "", number, encoded = ""] = /^— (replica-([1-9]\d?)) (\S+)$/.exec(line) ?? [];
  const replica = Number(number) - 1;
  const key = required(election.cards.board[replica], "R1", "a signature line names no replica").signing_key;
  const keyId = sha256(join([utf8(`${name}\n\x01`), fromHex(key)])).subarray(0, 4);
  const bytes = fromBase64(encoded);
  demand(bytes?.length === 68 && equalBytes(bytes.subarray(0, 4), keyId), "R1", `the line of ${name} is malformed`);
  return { replica, name, key, signature: bytes.subarray(4) };
}

/** Makes checks R1 and R2. */
export function verifyCheckpoint(election: Election, note: string): Checkpoint {
  const [origin, size = "", root = "", gap, ...lines] = note.split("\n");
  demand(origin === `hustings/${hex(election.id)}`, "R1", "the checkpoint is not of this election");
  demand(/^(0|[1-9]\d*)$/.test(size) && Number(size) < 2 ** 32, "R1", "the checkpoint's size is malformed");
  demand(gap === "" && lines.pop() === "", "R1", "the checkpoint is not a signed note");
  const tree = { size: Number(size), root: readHash(root, "R1") };
  const signatures = lines.map((line) => readSignature(election, line));
  const signers = signatures.map(({ replica }) => replica);
  const rising = signers.every((replica, i) => i === 0 || at(signers, i - 1) < replica);
  demand(rising, "R1", "the checkpoint's signers are not in rising order");
  demand(signers.length >= election.manifest.receipt_quorum, "R2", "too few replicas signed the checkpoint");
  const body = utf8(`${origin}\n${size}\n${root}\n`);
  for (const { name, key, signature } of signatures) {
    demand(isSignature(key, body, signature), "R2", `the signature of ${name} on the checkpoint is wrong`);
  }
  return { ...tree, signers };
}

/**
 * Makes check R5. Receipts often share a checkpoint, so a caller with many can pass one `verified` map for them all,
 * and for one election only.
 */
export function verifyReceipt(election: Election, text: string, verified = new Map<string, Checkpoint>()): Receipt {
  const form = /^c2sp\.org\/tlog-proof@v1\nextra (\S*)\nindex (0|[1-9]\d{0,9})\n((?:\S{44}\n){0,32})\n(.*)$/s.exec(
    text,
  );
  demand(!/^c2sp\.org\/tlog-proof@v(?!1\b)\d/.test(text), "R5", "the receipt has a version other than 1");
  demand(form, "R5", "the text is not a receipt");
  const [index, note] = [Number(form[2]), at(form, 4)];
  const entry = required(fromBase64(at(form, 1)), "R5", "the receipt's entry is not in base 64");
  const proof = (at(form, 3).match(/\S+/g) ?? []).map((line) => readHash(line, "R5"));
  const checkpoint = verified.get(note) ?? verifyCheckpoint(election, note);
  verified.set(note, checkpoint);
  const root = inclusionRoot(leafHash(entry), index, checkpoint.size, proof);
  demand(root && equalBytes(root, checkpoint.root), "R5", "the receipt's entry is not in the signed log");
  return { ...checkpoint, index, entry };
}

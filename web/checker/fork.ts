/** Catches replicas that signed two different logs (R4, R6 and A17). */
import { equalBytes, hex } from "../protocol/bytes.ts";
import { readHash, verifyCheckpoint, verifyReceipt, type Checkpoint } from "../protocol/checkpoint.ts";
import { demand, Failure } from "../protocol/failure.ts";
import { partyName, type Election, type Role } from "../protocol/manifest.ts";
import { isConsistent, treeRoot } from "../protocol/merkle.ts";
import { countReceipts, findReceipt } from "../protocol/receipt.ts";
import { Fault, within } from "./fault.ts";

function signedBoth(a: Checkpoint, b: Checkpoint): string {
  const both = (role: Role, field: "signers" | "witnesses") =>
    a[field]
      .filter((index) => b[field].includes(index))
      .sort((x, y) => x - y)
      .map((index) => partyName(role, index));
  return [...both("board", "signers"), ...both("mixer", "witnesses")].join(", ");
}

function parseJson(text: string): Record<string, unknown> {
  try {
    return { ...(JSON.parse(text) as object) };
  } catch {
    throw new Failure("R6", "the proof of a fork is not JSON");
  }
}

/** Makes check R6 on a proof's JSON, and returns the replicas and witnesses at fault. */
export function verifyFork(election: Election, text: string): string {
  const { version, short, long, prefix, proof } = parseJson(text);
  demand(typeof version !== "number" || version <= 1, "R6", "the proof has a later version than this checker reads");
  const isText = (value: unknown) => typeof value === "string";
  const typed = isText(short) && isText(long) && isText(prefix) && Array.isArray(proof) && proof.every(isText);
  demand(version === 1 && typed, "R6", "the JSON is not a proof of a fork");
  const open = (note: string) => within("R6", () => verifyCheckpoint(election, note));
  const [shorter, longer] = [open(short), open(long)];
  const root = readHash(prefix, "R6");
  const hashes = proof.map((hash) => readHash(hash, "R6"));
  demand(isConsistent({ size: shorter.size, root }, longer, hashes), "R6", "the consistency proof does not hold");
  demand(!equalBytes(root, shorter.root), "R6", "the two logs agree");
  return signedBoth(shorter, longer);
}

/** Fails A17 for a proof of a fork: against the replicas if it holds, and otherwise against whoever gave it. */
export function reportFork(election: Election, text: string): never {
  const replicas = within("A17", () => verifyFork(election, text), "user");
  throw new Fault("A17", replicas, "R6: these parties signed two logs that conflict");
}

/** Opens a receipt or checkpoint that the user gave. */
export function readSeen(election: Election, given: string): Checkpoint {
  if (countReceipts(`hustings/${hex(election.id)}`, given) > 1)
    throw new Fault("A17", "user", "a file holds several receipts or checkpoints: give each in a file of its own");
  const text = findReceipt(given);
  const verify = text.startsWith("c2sp.org/") ? verifyReceipt : verifyCheckpoint;
  return within("A17", () => verify(election, text), "user");
}

/** Makes check A17 on a checkpoint from elsewhere, given the record's checkpoint, which is no shorter, and its leaf hashes. */
export function checkSeen(own: Checkpoint, leaves: readonly Uint8Array[], seen: Checkpoint): void {
  if (!equalBytes(treeRoot(leaves.slice(0, seen.size)), seen.root)) {
    throw new Fault("A17", signedBoth(own, seen), "R4: these parties signed two logs that conflict");
  }
}

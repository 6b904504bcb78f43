/** The cryptography of claims and ballots (L16 to L20, W2 and W3), which is checked for many of one class at a time. */
import { ballotContexts, claimContexts } from "../protocol/ballot.ts";
import { firstFalseEquation, firstFalseSignature, type Equation, type Signed } from "../protocol/batch.ts";
import { hex, join } from "../protocol/bytes.ts";
import { byBox } from "../protocol/classes.ts";
import { credentialMessage } from "../protocol/credential.ts";
import { parseEntry, type Entry } from "../protocol/entry.ts";
import { demand, Failure, required } from "../protocol/failure.ts";
import { decodeAllProper, decodeProper, encodeAll } from "../protocol/group.ts";
import type { JointKeys } from "../protocol/keys.ts";
import { at } from "../protocol/lists.ts";
import type { Election } from "../protocol/manifest.ts";
import { readProof } from "../protocol/schnorr.ts";
import { arrivalContext, verifyStamp } from "../protocol/stamp.ts";
import { within } from "./fault.ts";

/** A claim or a ballot that the log's other rules allow. */
export interface Vote {
  /** Its number in the log. */
  readonly index: number;
  readonly entry: Uint8Array;
  /** For a claim, the slot's current code keys. */
  readonly codeKeys: Uint8Array;
}

/** Votes of one class, and its keys, encoded. */
export interface Votes {
  readonly keys: { readonly class: number; readonly ballot: Uint8Array; readonly credential: Uint8Array };
  readonly votes: readonly Vote[];
}

export interface FalseVote {
  readonly index: number;
  readonly check: string;
  readonly message: string;
}

export function encodeKeys(keys: JointKeys): Votes["keys"] {
  return { class: keys.class, ballot: encodeAll(keys.ballot), credential: keys.credential.toBytes() };
}

/** Returns the earliest vote that fails a check. */
export function firstFalseVote(election: Election, batch: Votes): FalseVote | undefined {
  const { suite, width, classes } = election;
  const { group, g1, g2 } = suite;
  const keys = {
    class: batch.keys.class,
    ballot: decodeAllProper(group, batch.keys.ballot, width, "L9"),
    credential: at(decodeAllProper(g2, batch.keys.credential, 1, "L6"), 0),
  };
  const [claimContext, ballotContext] = [claimContexts(election, keys), ballotContexts(election, keys)];
  const proofs: (Equation & FalseVote)[] = [];
  const signatures: (Signed & FalseVote)[] = [];
  const unproved = "K3: the proof of knowledge does not hold";

  function readPoint(encoded: Uint8Array, root: Uint8Array | undefined, check: string) {
    const point = required(decodeProper(g1, encoded), check, "it holds something that is not a point of G1");
    demand(!root || hex(root) === hex(suite.rootOf(point)), check, "the root is not its point's");
    return point;
  }

  function readClaim(claim: Entry<"claim">, { index, codeKeys }: Vote): void {
    const { slot, versions, blinded, root, proof, stamp } = claim;
    const { terms } = within("L16", () =>
      readProof(group, claimContext(slot, versions, blinded, claim), codeKeys, proof),
    );
    proofs.push({ index, check: "L16", message: unproved, terms });
    readPoint(blinded, root, "L17");
    if (!stamp) return;
    verifyStamp(election, stamp, slot);
    const arrival = within("W3", () =>
      readProof(group, arrivalContext(election, slot, versions), codeKeys, stamp.proof),
    );
    proofs.push({ index, check: "W3", message: unproved, terms: arrival.terms });
  }

  function readBallot(entry: Entry<"ballot">, { index }: Vote): void {
    const { credential, ciphertext, proof } = entry;
    const rows = byBox(at(classes, entry.class), ciphertext);
    for (const row of rows) decodeAllProper(group, row, row.length / 32, "L18");
    const publics = join([...rows.map((row) => row.subarray(0, 32)), credential]);
    const { terms } = within("L19", () => readProof(group, ballotContext(ciphertext), publics, proof));
    proofs.push({ index, check: "L19", message: unproved, terms });
    const signature = readPoint(entry.signature, entry.root, "L20");
    const signed = { signature, signed: credentialMessage(election, credential) };
    signatures.push({ index, check: "L20", message: "the issuers did not sign this credential", ...signed });
  }

  function firstMalformed(): FalseVote | undefined {
    for (const vote of batch.votes) {
      const entry = parseEntry(election, vote.entry) as Entry<"claim" | "ballot">;
      try {
        if (entry.kind === "claim") readClaim(entry, vote);
        else readBallot(entry, vote);
      } catch (error) {
        if (!(error instanceof Failure)) throw error;
        return { index: vote.index, check: error.check, message: error.message };
      }
    }
    return undefined;
  }

  const malformed = firstMalformed();
  return earliest([
    firstFalseEquation(group, proofs),
    malformed,
    firstFalseSignature(suite, keys.credential, signatures),
  ]);
}

export function earliest(found: readonly (FalseVote | undefined)[]): FalseVote | undefined {
  const [first] = found.filter((each) => each !== undefined).sort((a, b) => a.index - b.index);
  return first && { index: first.index, check: first.check, message: first.message };
}

import { firstFalseEquation } from "./batch.ts";
import { equalBytes, split } from "./bytes.ts";
import { parseEntry, verifySignatures, type Entry } from "./entry.ts";
import { demand, required } from "./failure.ts";
import { addVectors, decodeProper, type Point } from "./group.ts";
import { at } from "./lists.ts";
import { partyName, type Election, type Role } from "./manifest.ts";
import { isLeaf } from "./merkle.ts";
import { readProof } from "./schnorr.ts";
import { Transcript } from "./transcript.ts";

/** The keys that the claims and ballots of one class are made under. */
export interface JointKeys {
  /** The class's index. */
  readonly class: number;
  /** Y₁ … Y_w. */
  readonly ballot: readonly Point[];
  /** The issuers' joint key X for the class. */
  readonly credential: Point;
}

/** The keys that a voter needs. */
export interface Keys extends JointKeys {
  /** Each issuer's Xᵢ, left encoded, since only a wrong answer makes a voter use one. */
  readonly publicShares: readonly Uint8Array[];
}

/** Returns the transcript of the proof in a mixer-key or backup entry (L7 and L8). */
export function mixerKeyContext(election: Election, { kind, party }: Entry<"mixer-key" | "backup">): Transcript {
  return Transcript.start(`hustings/v1/${kind}`, election.id).append("mixer", party);
}

/** Adds up the mixers' keys, and makes check L9. */
export function ballotKey(mixerKeys: readonly (readonly Point[])[]): Point[] {
  const key = addVectors(mixerKeys);
  demand(!key.some((y) => y.is0()), "L9", "a ballot key is the identity");
  return key;
}

/** Returns a class's keys as a club's restore entry leaves them, and makes check L33. */
export function keysAfter({ suite }: Election, keys: JointKeys, restore: Entry<"restore">): Keys {
  const key = at(restore.keys, keys.class);
  const credential = required(decodeProper(suite.g2, key), "L33", "the issuer's new key does not decode");
  return { ...keys, credential, publicShares: [key] };
}

/** Returns one entry of each party in a role, with its signature checked. */
function fromEach<E extends Entry>(election: Election, role: Role, entries: readonly E[]): E[] {
  return election.cards[role].map((_, party) => {
    const entry = entries.find((each) => each.party === party);
    demand(entry, "L14", `${partyName(role, party)} has not posted its key`);
    verifySignatures(election, entry);
    return entry;
  });
}

/** Reads a class's row of the issuers' table, which is followed by its path to the root. */
function provedRow(
  { cards, classes }: Election,
  classIndex: number,
  root: Uint8Array,
  proved: Uint8Array = new Uint8Array(),
) {
  const row = proved.subarray(0, 96 * (cards.issuer.length + 1));
  const holds = isLeaf(root, classes.length, classIndex, row, proved.subarray(row.length));
  demand(holds, "L6", "the issuers have confirmed other keys");
  return { jointKey: row.subarray(0, 96), publicShares: split(row.subarray(96), 96) };
}

/**
 * Finds a class's keys in every issuer's confirm entry for it and every mixer's mixer-key entry, in any order.
 * It checks each author's own signature and proof, so whoever supplies the entries cannot choose a key.
 * Keys that were made together also need the class's `row` of their table.
 */
export function jointKeys(
  election: Election,
  classIndex: number,
  encoded: readonly Uint8Array[],
  row?: Uint8Array,
): Keys {
  const { suite } = election;
  const entries = encoded.map((bytes) => parseEntry(election, bytes));

  const confirms = fromEach(
    election,
    "issuer",
    entries.filter(
      (entry): entry is Entry<"confirm" | "table-confirm"> =>
        entry.kind === "table-confirm" || (entry.kind === "confirm" && entry.class === classIndex),
    ),
  );
  const posted = fromEach(
    election,
    "mixer",
    entries.filter((entry) => entry.kind === "mixer-key"),
  );
  const first = at(confirms, 0);
  const agreed = confirms.every((each) => equalBytes(each.body.subarray(2), first.body.subarray(2)));
  demand(agreed, "L6", "the issuers confirm different keys");
  const { jointKey, publicShares } =
    first.kind === "confirm" ? first : provedRow(election, classIndex, first.root, row);
  const proofs = posted.map((entry) =>
    readProof(suite.group, mixerKeyContext(election, entry), entry.keys, entry.proof),
  );
  demand(!firstFalseEquation(suite.group, proofs), "K3", "a mixer's proof of its key does not hold");
  const mixerKeys = proofs.map(({ points }) => points);
  const credential = required(decodeProper(suite.g2, jointKey), "L6", "the issuers' key does not decode");
  return { class: classIndex, ballot: ballotKey(mixerKeys), credential, publicShares };
}

/** Claims and ballots (L14 to L21). Their equations wait to be checked in a batch. */
import { ballotContext, claimContext } from "../protocol/ballot.ts";
import { firstFalseEquation, firstFalseSignature, type Equation, type Signed } from "../protocol/batch.ts";
import { join } from "../protocol/bytes.ts";
import { credentialMessage } from "../protocol/credential.ts";
import type { Entry } from "../protocol/entry.ts";
import { demand, Failure, required } from "../protocol/failure.ts";
import { decodeAllProper, decodeProper } from "../protocol/group.ts";
import type { Election } from "../protocol/manifest.ts";
import { readProof } from "../protocol/schnorr.ts";
import type { Transcript } from "../protocol/transcript.ts";
import type { Ceremony } from "./ceremony.ts";
import { within } from "./fault.ts";
import type { Roll } from "./roll.ts";

/** A failed check of the log, whose message names the entry. */
export class EntryFailure extends Failure {
  constructor(check: string, index: number, message: string) {
    super(check, `entry ${index}: ${message}`);
  }
}

export class Poll {
  /** The ballots' ciphertexts, in log order. */
  readonly ciphertexts: Uint8Array[] = [];
  private readonly proofs: (Equation & { check: string; index: number })[] = [];
  private readonly signatures: (Signed & { index: number })[] = [];
  private ballotContext?: Transcript;

  constructor(
    private readonly election: Election,
    private readonly ceremony: Ceremony,
    private readonly roll: Roll,
    private readonly batchSize: number,
  ) {}

  claim({ slot, versions, blinded, proof }: Entry<"claim">, index: number): void {
    const { group, g1 } = this.election.suite;
    demand(this.ceremony.keys, "L14", "the keys are not ready");
    demand(this.roll.has(slot), "L14", `slot ${slot} is not on the roll`);
    const current = this.roll.keys(slot);
    const upToDate = current.every(({ version }, i) => version === versions[i]);
    demand(upToDate, "L15", "a code is not the current one");
    const context = claimContext(this.election, slot, versions, blinded);
    const { terms } = within("L16", () => readProof(group, context, join(current.map(({ key }) => key)), proof));
    demand(decodeProper(g1, blinded), "L17", "the blinded credential is not a point of G1");
    this.proofs.push({ check: "L16", index, terms });
    if (this.proofs.length >= this.batchSize) this.settle();
    this.roll.claimed.add(slot);
  }

  ballot(entry: Entry<"ballot">, index: number): void {
    const { suite, layout } = this.election;
    const { credential, ciphertext, proof } = entry;
    const keys = required(this.ceremony.keys, "L14", "the keys are not ready");
    decodeAllProper(suite.group, ciphertext, layout.width + 1, "L18");
    this.ballotContext ??= ballotContext(this.election, keys.ballot);
    const context = this.ballotContext.copy().append("ciphertext", ciphertext);
    const publics = join([ciphertext.subarray(0, 32), credential]);
    const { terms } = within("L19", () => readProof(suite.group, context, publics, proof));
    const signature = required(decodeProper(suite.g1, entry.signature), "L20", "the signature is not a point of G1");
    demand(this.ciphertexts.length < this.roll.claimed.size, "L21", "there would be more ballots than claims");
    this.proofs.push({ check: "L19", index, terms });
    this.signatures.push({ index, signature, message: credentialMessage(this.election, credential) });
    if (this.proofs.length >= this.batchSize) this.settle();
    this.ciphertexts.push(ciphertext);
  }

  /** Checks the equations that wait. */
  settle(): void {
    const { suite } = this.election;
    const [proofs, signatures] = [this.proofs.splice(0), this.signatures.splice(0)];
    const proof = firstFalseEquation(suite.group, proofs);
    if (proof) throw new EntryFailure(proof.check, proof.index, "K3: the proof of knowledge does not hold");
    const forged = this.ceremony.keys && firstFalseSignature(suite, this.ceremony.keys.credential, signatures);
    if (forged) throw new EntryFailure("L20", forged.index, "the issuers did not sign this credential");
  }
}

/** The voter's secret, its recovery code and what derives from it (voter.md). */
import { sha256 } from "@noble/hashes/sha2.js";
import { randomBytes } from "@noble/hashes/utils.js";
import { join, utf8 } from "../protocol/bytes.ts";
import { readSpelling, spell, SpellingError } from "../protocol/code.ts";
import { blind, type Blinding } from "../protocol/credential.ts";
import type { Election } from "../protocol/manifest.ts";
import { Transcript } from "../protocol/transcript.ts";

type Context = Pick<Election, "id" | "suite">;

const SECRET_SIZE = 18;

/** Tells whether the device has secure randomness that is not plainly stuck. */
export function hasRandomness(): boolean {
  try {
    return spell(randomBytes(20)) !== spell(randomBytes(20));
  } catch {
    return false;
  }
}

export function newSecret(): Uint8Array {
  return randomBytes(SECRET_SIZE);
}

export function recoveryCode({ id }: Context, secret: Uint8Array): string {
  return spell(join([secret, sha256(join([utf8("hustings/v1/recovery-code"), id, secret]))]));
}

/** Returns the secret in a recovery code, or throws a SpellingError. */
export function parseRecoveryCode(election: Context, typed: string): Uint8Array {
  const bytes = readSpelling(typed);
  const secret = bytes.slice(0, SECRET_SIZE);
  if (recoveryCode(election, secret) !== spell(bytes)) throw new SpellingError("checksum", "not a recovery code");
  return secret;
}

/** Returns the credential's secret key, and its blinded form for the claim. */
export function derive(election: Context, secret: Uint8Array): { key: bigint; blinding: Blinding } {
  const { group } = election.suite;
  const fields = Transcript.start("hustings/v1/voter", election.id).append("secret", secret);
  const key = fields.challenge("credential key", group.scalars);
  return { key, blinding: blind(election, group.base.multiply(key).toBytes(), fields.digest("blinding").slice(0, 32)) };
}

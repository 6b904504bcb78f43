import assert from "node:assert/strict";
import { test } from "node:test";
import { ballotContext, claimContext, encryptMarks, makeBallot, makeClaim } from "./ballot.ts";
import { join, utf8 } from "./bytes.ts";
import { reveal } from "./elgamal.ts";
import { parseEntry } from "./entry.ts";
import { decodeAll, encodeAll } from "./group.ts";
import { loadElection } from "./manifest.ts";
import { verifyProof } from "./schnorr.ts";
import { readVectors, type LogVectors } from "./testing.ts";

const election = loadElection(utf8((readVectors("log") as LogVectors).manifest));
const { group } = election.suite;
const point = new Uint8Array(48).fill(7);

test("a claim proves one code of each registrar, typed in any order", () => {
  const first = { slot: 70000, registrar: 0, version: 0, secret: 11n };
  const second = { slot: 70000, registrar: 1, version: 3, secret: 12n };
  const entry = parseEntry(election, makeClaim(election, [second, first], point));
  assert.ok(entry.kind === "claim");
  assert.deepEqual([entry.slot, [...entry.versions], entry.blinded], [70000, [0, 3], point]);
  const keys = encodeAll([first, second].map(({ secret }) => group.base.multiply(secret)));
  verifyProof(group, claimContext(election, entry.slot, entry.versions, point), keys, entry.proof);
  for (const codes of [[], [first], [first, first], [first, { ...second, slot: 1 }]]) {
    assert.throws(() => makeClaim(election, codes, point), RangeError);
  }
});

test("a ballot proves its randomness and credential, and opens to its marks", () => {
  const [key, marks, r] = [[group.base.multiply(5n)], [[3, 1, 4], [1, 3], []], group.scalars.random()];
  const parts = { ciphertext: encryptMarks(election, key, marks, r), r, credentialSecret: 9n, signature: point };
  const entry = parseEntry(election, makeBallot(election, key, parts));
  assert.ok(entry.kind === "ballot");
  const context = ballotContext(election, key).append("ciphertext", entry.ciphertext);
  verifyProof(group, context, join([entry.ciphertext.subarray(0, 32), entry.credential]), entry.proof);
  const plaintext = reveal(group, key, decodeAll(group, entry.ciphertext, 2, "L18"), r) ?? assert.fail();
  assert.deepEqual(election.layout.fromPlaintext(plaintext), marks);
});

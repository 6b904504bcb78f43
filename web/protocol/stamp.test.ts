import assert from "node:assert/strict";
import { test } from "node:test";
import { hex, join, uint, utf8 } from "./bytes.ts";
import { parseEntry } from "./entry.ts";
import { loadElection } from "./manifest.ts";
import { parseStamp } from "./stamp.ts";
import { bytes64, mutations, readVectors, verdict, type LogVectors } from "./testing.ts";

const { manifest, steps } = readVectors("v7/closing") as LogVectors;
const election = loadElection(utf8(manifest));

test("fuzz: a device takes only the genuine answer to its own arrival", () => {
  const claim = parseEntry(election, bytes64(steps.find(({ name }) => name === "claim")?.entry ?? ""));
  assert.ok(claim.kind === "claim" && claim.stamp);
  const { bytes, proof } = claim.stamp;
  const check = (answer: Uint8Array, slot = claim.slot, sent = proof) =>
    verdict(() => parseStamp(election, answer, join([uint(4, slot), sent])));
  assert.deepEqual([check(bytes), check(bytes, 7), check(bytes, claim.slot, claim.proof)], ["ok", "W2", "W3"]);
  for (const [changed] of mutations([bytes], 200)) assert.notEqual(check(changed), "ok", hex(changed));
});

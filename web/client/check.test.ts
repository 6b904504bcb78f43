import assert from "node:assert/strict";
import { test } from "node:test";
import { fromHex, hex, uint } from "../protocol/bytes.ts";
import { SpellingError } from "../protocol/code.ts";
import { generate } from "../protocol/lists.ts";
import type { Election } from "../protocol/manifest.ts";
import { suites } from "../protocol/suite.ts";
import { rulesOf } from "../protocol/rules.ts";
import { readVectors } from "../protocol/testing.ts";
import { parseCheckCode, spellCheckCode } from "./check.ts";
import { decodeEncryption, encodeEncryption, randomnessOf } from "./encryption.ts";

const vector = readVectors("v5/check") as {
  election: string;
  slot: number;
  boxes: number[];
  seed: string;
  randomness: string[];
  index: number;
  check_code: string;
  bad_check_codes: string[];
};
const election = { id: fromHex(vector.election), suite: suites.production };
const own = { boxes: vector.boxes.map((index) => ({ index })) };

test("the check's vectors", () => {
  const code = { seed: fromHex(vector.seed), index: vector.index };
  const scalars = randomnessOf(election, vector.slot, own, code.seed);
  assert.deepEqual(
    scalars.map((r) => hex(election.suite.group.scalars.encode(r))),
    vector.randomness,
  );
  assert.equal(spellCheckCode(election, code), vector.check_code);
  assert.deepEqual(parseCheckCode(election, vector.check_code), code);
  for (const bad of vector.bad_check_codes) assert.throws(() => parseCheckCode(election, bad), SpellingError);
});

// Neighbouring slots and seeds are the worst case. The bounds are ten standard deviations out.
test("10,000 papers share no randomness", () => {
  const scalars = generate(5000, (i) => randomnessOf(election, i % 50, own, uint(18, Math.floor(i / 50)))).flat();
  assert.equal(new Set(scalars).size, 10_000);
  for (let bit = 0n; bit < 252n; bit++) {
    const ones = scalars.filter((r) => (r >> bit) & 1n).length;
    assert.ok(ones > 4500 && ones < 5500, `bit ${bit} is set in ${ones}`);
  }
});

// Release 4 stored a class, a ciphertext and its randomness. A member may have left one in their browser, unsent.
test("a stored encryption of release 4 opens without a seed", () => {
  const classes = [{ ...own, index: 0, elements: 4 }];
  const held = { ...election, rules: rulesOf(4), classes } as unknown as Election;
  const r = randomnessOf(election, vector.slot, own, fromHex(vector.seed));
  const encryption = { class: 0, ciphertext: new Uint8Array(4 * 32).fill(7), r, seed: fromHex(vector.seed) };
  const stored = encodeEncryption(held, encryption);
  assert.deepEqual(decodeEncryption(held, stored), encryption);
  const older = stored.subarray(0, -encryption.seed.length);
  assert.deepEqual(decodeEncryption(held, older), { ...encryption, seed: undefined });
  assert.deepEqual(encodeEncryption(held, decodeEncryption(held, older)), older);
  assert.throws(() => decodeEncryption(held, stored.subarray(0, -1)), RangeError);
});

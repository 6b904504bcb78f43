import assert from "node:assert/strict";
import { test } from "node:test";
import { fromHex, hex, utf8 } from "../protocol/bytes.ts";
import { generate } from "../protocol/lists.ts";
import type { Contest } from "../protocol/manifest.ts";
import { resultDigest, type Result } from "../protocol/result.ts";
import { mutations, readVectors } from "../protocol/testing.ts";
import { search, sortContests } from "./constituencies.tsx";
import { readPieces } from "./pieces.ts";
import { provePart } from "./signed.ts";

const { result, digest, answers } = readVectors("v7/result-parts") as {
  result: Result;
  digest: string;
  answers: { name: string; bad?: boolean; index: number; part: unknown; path: string }[];
};
const prove = (body: Uint8Array, index: number) => provePart(body, index, 1 + result.contests.length, fromHex(digest));

test("v7/result-parts.json: a part is taken only at its own index, and with its own path", () => {
  assert.equal(hex(resultDigest(result)), digest);
  assert.equal(hex(readPieces([utf8(JSON.stringify(result))], 0).digest), digest);
  for (const { name, bad, index, part, path } of answers) {
    const read = () => prove(utf8(JSON.stringify({ part, path })), index);
    if (bad) assert.throws(read, RangeError, name);
    else assert.deepEqual(read(), part, name);
  }
});

test("fuzz: a changed part of a result is refused, or has the same value", () => {
  const { part, path } = answers[1] ?? assert.fail();
  for (const [bytes] of mutations([utf8(JSON.stringify({ part, path }))], 500)) {
    let read: unknown;
    try {
      read = prove(bytes, 1);
    } catch {
      continue; // The page takes any error here as a refusal.
    }
    assert.deepEqual(read, part);
  }
});

test("a search overlooks capitals, accents and the order of words, and puts the closest name first", () => {
  const names = ["St. Éloi 120", "King’s Lynn", "St. Éloi 12", "札幌支部"];
  assert.deepEqual(search(names, "12 eloi st"), [2, 0]);
  assert.deepEqual(search(names, "KINGS"), [1]);
  assert.deepEqual(search(names, "札幌"), [3]);
  assert.deepEqual(search(names, "York"), []);
});

test("contests without a constituency are looked up by their titles once they are too many to show", () => {
  const contests = generate(101, (i): Contest => ({ id: `${i}`, rule: "motion", title: `${i}`, classes: ["a"] }));
  assert.equal(sortContests({ contests }).constituencies.length, 101);
  assert.equal(sortContests({ contests: contests.slice(1) }).shown.length, 100);
});

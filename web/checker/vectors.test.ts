import assert from "node:assert/strict";
import { test } from "node:test";
import { firstFalseEquation } from "../protocol/batch.ts";
import { fromHex, fromUtf8, hex, split, utf8 } from "../protocol/bytes.ts";
import { encodeAll } from "../protocol/group.ts";
import { at, generate } from "../protocol/lists.ts";
import { loadElection } from "../protocol/manifest.ts";
import { Layout, type Marks, type Rule } from "../protocol/marks.ts";
import { resultDigest, type Result } from "../protocol/result.ts";
import { suites, type SuiteName } from "../protocol/suite.ts";
import { bytes64, mutate, points, readVectors, seeded, verdict, type LogVectors } from "../protocol/testing.ts";
import { count } from "./count.ts";
import { issuerKeys, verifyDeal } from "./deal.ts";
import { plaintexts, verifyDecryption } from "./decryption.ts";
import { verifyFork } from "./fork.ts";
import { List } from "./list.ts";
import { Log } from "./log.ts";
import { tilePath } from "./record.ts";
import { Generators, verifyShuffle } from "./shuffle.ts";

const { group } = suites.production;
const list = (digest: string, bytes: string) => new List(fromHex(digest), fromHex(bytes));

/** Asserts that no seeded change to some valid bytes passes, or throws anything but a failed check. */
function fuzz(valid: Uint8Array, rounds: number, check: (bytes: Uint8Array) => unknown): void {
  const below = seeded(hex(valid));
  for (const bytes of generate(rounds, () => mutate(valid, below))) {
    assert.notEqual(
      verdict(() => check(bytes)),
      "ok",
      hex(bytes),
    );
  }
}

type DealVectors = Record<"election" | "joint_key", string> &
  Record<"deals" | "public_shares", string[]> & {
    suite: SuiteName;
    threshold: number;
    bad_first_deals: { why: string; value: string }[];
  };

for (const v of readVectors("credentials") as DealVectors[]) {
  const { g2 } = suites[v.suite];
  const sharing = { election: fromHex(v.election), group: g2, purpose: "credential key", threshold: v.threshold };
  const verify = (deal: Uint8Array, dealer = 1) => verifyDeal({ ...sharing, holders: v.deals.length, dealer }, deal);

  test(`credentials.json: deals on ${v.suite}`, () => {
    const keys = issuerKeys(
      g2,
      v.deals.map((deal, i) => verify(fromHex(deal), i + 1)),
    );
    assert.equal(hex(encodeAll(keys)), v.joint_key + v.public_shares.join(""));
    for (const { why, value } of v.bad_first_deals)
      assert.equal(
        verdict(() => verify(fromHex(value))),
        why.slice(0, 2),
        why,
      );
  });

  test(`fuzz: a changed deal on ${v.suite} is refused`, () => fuzz(fromHex(at(v.deals, 0)), 30, verify));
}

const shuffles = readVectors("shuffle") as Record<"election" | "generators", string> & {
  cases: (Record<"name" | "verdict" | "prover" | "key" | "proof" | `${"in" | "out"}put${"" | "_list"}`, string> &
    Record<"count" | "position" | "rows", number>)[];
};
const generators = new Generators(suites.production, fromHex(shuffles.election));

function shuffleStatement(v: (typeof shuffles.cases)[number]) {
  const lists = { input: list(v.input, v.input_list), output: list(v.output, v.output_list) };
  return { ...v, ...lists, election: fromHex(shuffles.election), group, key: points(group, v.key), m: v.rows };
}

test("shuffle.json", () => {
  assert.equal(hex(encodeAll(generators.upTo(2))), shuffles.generators);
  for (const v of shuffles.cases) {
    assert.equal(
      verdict(() => verifyShuffle(generators, shuffleStatement(v), fromHex(v.proof))),
      v.verdict,
      v.name,
    );
  }
});

test("fuzz: a changed proof of a shuffle is refused", () => {
  const v = at(shuffles.cases, 0);
  const statement = shuffleStatement(v);
  fuzz(fromHex(v.proof), 40, (proof) => verifyShuffle(generators, statement, proof));
});

const decryptions = readVectors("decryption") as Record<"election" | "key" | "plaintexts", string> & {
  cases: (Record<
    "name" | "verdict" | "prover" | "keys" | "proof" | "list" | "ciphertexts" | "shares" | "share_list",
    string
  > & {
    count: number;
  })[];
};

function decryptionStatement(v: (typeof decryptions.cases)[number]) {
  const lists = { list: list(v.list, v.ciphertexts), shares: list(v.shares, v.share_list) };
  const keys = { key: points(group, decryptions.key), keys: points(group, v.keys) };
  return { ...v, ...lists, ...keys, election: fromHex(decryptions.election), group };
}

test("decryption.json", () => {
  for (const v of decryptions.cases) {
    assert.equal(
      verdict(() => verifyDecryption(decryptionStatement(v), fromHex(v.proof))),
      v.verdict,
      v.name,
    );
  }
  const parts = decryptions.cases.slice(0, 2).map((v) => {
    const statement = decryptionStatement(v);
    return { coefficient: 1n, keys: statement.keys, shares: verifyDecryption(statement, fromHex(v.proof)) };
  });
  const first = decryptionStatement(at(decryptions.cases, 0));
  assert.equal(hex(encodeAll(plaintexts(first, first.list, parts).flat())), decryptions.plaintexts);
  assert.equal(
    verdict(() => plaintexts(first, first.list, parts.slice(0, 1))),
    "D6",
  );
});

test("fuzz: a changed proof of a decryption is refused", () => {
  const v = at(decryptions.cases, 0);
  const statement = decryptionStatement(v);
  fuzz(fromHex(v.proof), 60, (proof) => verifyDecryption(statement, proof));
});

interface CountVectors extends Record<"name" | "seed" | "digest", string> {
  contests: { id: string; rule: Rule; seats?: number; candidates?: number }[];
  width: number;
  ballots: { copies: number; marks: Marks | null; payload: string }[];
  result: Result;
}

for (const v of readVectors("count") as CountVectors[]) {
  test(`count.json: ${v.name}`, () => {
    const layout = new Layout(
      v.contests.map(({ id, rule, seats = 1, candidates = 3 }) => ({ id, rule, seats, options: candidates })),
    );
    assert.equal(layout.width, v.width);
    for (const { marks, payload } of v.ballots) {
      assert.deepEqual(layout.unpack(fromHex(payload)) ?? null, marks);
      if (marks) assert.equal(hex(layout.pack(marks)), payload);
    }
    const ballots = v.ballots.flatMap(({ copies, marks }) => generate(copies, () => marks ?? undefined));
    const result = count(layout.contests, ballots, fromHex(v.seed));
    assert.deepEqual(result, v.result);
    assert.equal(hex(resultDigest(result)), v.digest);
  });
}

const logVectors = readVectors("log") as LogVectors;

function append(log: Log, bytes: Uint8Array): void {
  const entry = log.append(bytes);
  if (entry.kind !== "roll") return;
  log.roll.supply(entry, split(bytes64(logVectors.rolls[hex(entry.keys.digest)] ?? ""), 2 ** 20));
}

test("log.json: each step is appended, or refused by the check that it names", () => {
  const log = new Log(loadElection(utf8(logVectors.manifest)), 1);
  for (const { name, entry, refusal } of logVectors.steps) {
    assert.equal(
      verdict(() => append(log, bytes64(entry))),
      refusal ? name.split(" ")[0] : "ok",
      name,
    );
  }
  assert.equal(log.phase, "final");
});

test("fuzz: a changed claim or ballot is refused", () => {
  const log = new Log(loadElection(utf8(logVectors.manifest)), 1);
  for (const { name, entry } of logVectors.steps.filter(({ refusal }) => !refusal)) {
    if (name === "claim" || name === "ballot") fuzz(bytes64(entry), 25, (bytes) => log.append(bytes));
    append(log, bytes64(entry));
  }
});

const record = readVectors("record") as { manifest: string; forks: Record<string, object> };
const recordElection = loadElection(utf8(record.manifest));

test("record.json: proofs of a fork", () => {
  for (const [name, fork] of Object.entries(record.forks)) {
    const found = verdict(() => verifyFork(recordElection, JSON.stringify(fork)));
    assert.equal(found, name.startsWith("good") ? "ok" : "R6", name);
  }
});

test("a later proof of a fork is refused for its version", () => {
  assert.throws(() => verifyFork(recordElection, '{"version": 2}'), /later version/);
});

test("fuzz: a changed proof of a fork is refused, unless its value is the same", () => {
  const good = record.forks["good"];
  const below = seeded("fork");
  for (const text of generate(150, () => fromUtf8(mutate(utf8(JSON.stringify(good)), below)))) {
    if (verdict(() => verifyFork(recordElection, text)) === "ok") assert.deepEqual(JSON.parse(text), good);
  }
});

test("a tile's number is written in groups of three digits", () => {
  assert.equal(tilePath(0, 1234067, 256), "tile/0/x001/x234/067");
  assert.equal(tilePath("entries", 0, 8), "tile/entries/000.p/8");
});

test("two false equations that cancel do not pass in a batch", () => {
  const equations = [0n, 0n, 0n, 5n, -5n, 0n].map((error) => ({ terms: [[error, group.base] as const] }));
  assert.equal(firstFalseEquation(group, equations), equations[3]);
});

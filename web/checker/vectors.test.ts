import assert from "node:assert/strict";
import { test } from "node:test";
import { firstFalseEquation } from "../protocol/batch.ts";
import { fromHex, fromUtf8, hex, utf8 } from "../protocol/bytes.ts";
import type { Box } from "../protocol/classes.ts";
import { Failure } from "../protocol/failure.ts";
import { encodeAll } from "../protocol/group.ts";
import { at, generate } from "../protocol/lists.ts";
import { loadElection } from "../protocol/manifest.ts";
import { Layout, type Marks, type Rule } from "../protocol/marks.ts";
import { resultDigest, type Result, type Turnout } from "../protocol/result.ts";
import { suites, type SuiteName } from "../protocol/suite.ts";
import {
  bytes64,
  mutate,
  points,
  readVectors,
  seeded,
  verdict,
  VERSIONS,
  type LogVectors,
} from "../protocol/testing.ts";
import { Batch, type Proof } from "./batch.ts";
import { count } from "./count.ts";
import { issuerKeys, verifyDeal } from "./deal.ts";
import { plaintexts, readDecryption } from "./decryption.ts";
import { verifyFork } from "./fork.ts";
import { List } from "./list.ts";
import { Log } from "./log.ts";
import { tilePath } from "./record.ts";
import { Generators, readShuffle } from "./shuffle.ts";
import { countVersion1 } from "./testing.ts";
import { encodeKeys, firstFalseVote } from "./votes.ts";
import { Workers } from "./workers.ts";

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

const batch = new Batch(suites.production, new Workers());

/** Reads a proof and checks it. It returns "ok", or the check that fails. */
async function proofVerdict(read: () => Proof): Promise<string> {
  const proofs: Proof[] = [];
  const found = verdict(() => proofs.push(read()));
  return (await batch.failures(proofs))[0]?.check ?? found;
}

async function fuzzProof(valid: Uint8Array, rounds: number, read: (bytes: Uint8Array) => Proof): Promise<void> {
  const below = seeded(hex(valid));
  for (const bytes of generate(rounds, () => mutate(valid, below))) {
    assert.notEqual(await proofVerdict(() => read(bytes)), "ok", hex(bytes));
  }
}

type ShuffleVectors = Record<"election" | "generators", string> & {
  cases: (Record<"name" | "verdict" | "prover" | "key" | "proof" | `${"in" | "out"}put${"" | "_list"}`, string> &
    Record<"count" | "position" | "rows", number> & { box?: number })[];
};

for (const version of VERSIONS) {
  const shuffles = readVectors(`${version}shuffle`) as ShuffleVectors;
  const election = fromHex(shuffles.election);
  const generators = new Generators(suites.production, election);

  function read(v: ShuffleVectors["cases"][number], proof: Uint8Array = fromHex(v.proof)) {
    const lists = { input: list(v.input, v.input_list), output: list(v.output, v.output_list) };
    return readShuffle(generators, { ...v, ...lists, election, group, key: points(group, v.key), m: v.rows }, proof);
  }

  test(`${version}shuffle.json`, async () => {
    assert.equal(hex(encodeAll(generators.upTo(2))), shuffles.generators);
    for (const v of shuffles.cases) assert.equal(await proofVerdict(() => read(v)), v.verdict, v.name);
  });

  test(`${version}shuffle.json: a sum of proofs names the wrong one, and no other`, async () => {
    const named = (check: string) => shuffles.cases.find((v) => v.verdict === check) ?? assert.fail();
    const failures = await batch.failures(["ok", "S14", "ok"].map((check) => read(named(check))));
    assert.deepEqual(
      failures.map((failure) => failure?.check),
      [undefined, "S14", undefined],
    );
  });

  test(`fuzz: a changed proof of ${version}shuffle.json is refused`, () => {
    const v = at(shuffles.cases, 0);
    return fuzzProof(fromHex(v.proof), 20, (proof) => read(v, proof));
  });
}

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

test("decryption.json", async () => {
  for (const v of decryptions.cases) {
    assert.equal(await proofVerdict(() => readDecryption(decryptionStatement(v), fromHex(v.proof))), v.verdict, v.name);
  }
  const parts = decryptions.cases.slice(0, 2).map((v) => ({ coefficient: 1n, ...decryptionStatement(v) }));
  const { key, list } = at(parts, 0);
  assert.equal(hex(await plaintexts(batch, key, list, parts)), decryptions.plaintexts);
  await assert.rejects(plaintexts(batch, key, list, parts.slice(0, 1)), { check: "D6" });
});

test("fuzz: a changed proof of a decryption is refused", () => {
  const v = at(decryptions.cases, 0);
  return fuzzProof(fromHex(v.proof), 40, (proof) => readDecryption(decryptionStatement(v), proof));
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
    const result = countVersion1(layout.contests, ballots, fromHex(v.seed));
    assert.deepEqual(result, v.result);
    assert.equal(hex(resultDigest(result)), v.digest);
  });
}

interface BoxCountVectors extends Record<"name" | "manifest" | "seed" | "digest", string> {
  turnout: Turnout[];
  withdrawn?: Record<number, number[]>;
  boxes: (Pick<Box, "classes" | "contests" | "weight"> & {
    width: number;
    papers: { copies: number; payload: string }[] | null;
  })[];
  result: Result;
}

for (const v of readVectors("v2/count") as BoxCountVectors[]) {
  test(`v2/count.json: ${v.name}`, () => {
    const election = loadElection(utf8(v.manifest));
    assert.equal(election.boxes.length, v.boxes.length);
    const boxes = election.boxes.map(({ index, classes, contests, weight, layout }) => {
      const { papers, ...expected } = at(v.boxes, index);
      assert.deepEqual({ classes, contests, weight, width: layout.width }, expected);
      const read = (papers ?? []).flatMap(({ copies, payload }) =>
        generate(copies, () => layout.unpack(fromHex(payload))),
      );
      return { classes, contests, weight, papers: read };
    });
    const withdrawn = election.shapes.map((_, index) => v.withdrawn?.[index] ?? []);
    const result = count({ shapes: election.shapes, boxes, turnout: v.turnout, withdrawn, seed: fromHex(v.seed) });
    assert.deepEqual(result, v.result);
    assert.equal(hex(resultDigest(result)), v.digest);
  });
}

for (const version of VERSIONS) {
  const { manifest, rolls, steps } = readVectors(`${version}log`) as LogVectors;
  const election = loadElection(utf8(manifest));

  /** Returns a log that checks each vote as it comes. */
  const newLog = () =>
    new Log(election, (keys, vote) => {
      const found = firstFalseVote(election, { keys: encodeKeys(keys), votes: [vote] });
      if (found) throw new Failure(found.check, found.message);
    });

  function append(log: Log, bytes: Uint8Array): void {
    const entry = log.append(bytes);
    if (entry.kind === "roll") log.roll.supply(entry, [bytes64(rolls[hex(entry.keys.digest)] ?? "")]);
  }

  test(`${version}log.json: each step is appended, or refused by the check that it names`, () => {
    const log = newLog();
    for (const { name, entry, refusal } of steps) {
      assert.equal(
        verdict(() => append(log, bytes64(entry))),
        refusal ? name.split(" ")[0] : "ok",
        name,
      );
    }
    assert.equal(log.size, steps.filter(({ refusal }) => !refusal).length);
  });

  test(`fuzz: a changed claim or ballot of ${version}log.json is refused`, () => {
    const log = newLog();
    for (const { name, entry } of steps.filter(({ refusal }) => !refusal)) {
      if (name === "claim" || name === "ballot") fuzz(bytes64(entry), 15, (bytes) => log.append(bytes));
      append(log, bytes64(entry));
    }
  });

  test(`${version}record.json: proofs of a fork`, () => {
    const { manifest, forks } = readVectors(`${version}record`) as typeof record;
    for (const [name, fork] of Object.entries(forks)) {
      const found = verdict(() => verifyFork(loadElection(utf8(manifest)), JSON.stringify(fork)));
      assert.equal(found, name.startsWith("good") ? "ok" : "R6", name);
    }
  });
}

const record = readVectors("record") as { manifest: string; forks: Record<string, object> };
const recordElection = loadElection(utf8(record.manifest));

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

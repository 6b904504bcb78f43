import assert from "node:assert/strict";
import { test } from "node:test";
import { sha256 } from "@noble/hashes/sha2.js";
import { firstFalseEquation, firstFalseSignature } from "../protocol/batch.ts";
import { fromHex, fromUtf8, hex, join, split, utf8 } from "../protocol/bytes.ts";
import type { Box } from "../protocol/classes.ts";
import type { Entry } from "../protocol/entry.ts";
import { encodeAll } from "../protocol/group.ts";
import { at, generate } from "../protocol/lists.ts";
import { loadElection } from "../protocol/manifest.ts";
import { Layout, type Marks, type Rule } from "../protocol/marks.ts";
import { resultDigest, type Result, type Turnout } from "../protocol/result.ts";
import { suites, type SuiteName } from "../protocol/suite.ts";
import { rulesOf } from "../protocol/rules.ts";
import {
  bytes64,
  LOGS,
  mutations,
  points,
  readVectors,
  verdict,
  VERSIONS,
  type LogVectors,
} from "../protocol/testing.ts";
import { Batch, type Proof } from "./batch.ts";
import { count, inForm } from "./count.ts";
import { issuerKeys, verifyDeal } from "./deal.ts";
import { plaintexts, readDecryption } from "./decryption.ts";
import { verifyFork } from "./fork.ts";
import { chunkLength, chunksOf, rowsOf } from "./layout.ts";
import { List } from "./list.ts";
import { listOf, RecordCopy, tilePath } from "./record.ts";
import { Roll } from "./roll.ts";
import { disagreement, Generators, readShuffle } from "./shuffle.ts";
import { countVersion1, OfferedLog } from "./testing.ts";
import { Workers } from "./workers.ts";

const { group } = suites.production;
const list = (digest: string, bytes: string) => new List(fromHex(digest), fromHex(bytes));

/** Asserts that no seeded change to some valid bytes passes, or throws anything but a failed check. */
function fuzz(valid: Uint8Array, rounds: number, check: (bytes: Uint8Array) => unknown): void {
  for (const [bytes] of mutations([valid], rounds)) {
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
  } & Record<"bad_first_deals" | "bad_last_deals", { why: string; value: string }[]>;

for (const v of readVectors("credentials") as DealVectors[]) {
  const { g2 } = suites[v.suite];
  const sharing = { election: fromHex(v.election), group: g2, purpose: "credential key", threshold: v.threshold };
  const verify = (deal: Uint8Array, dealer = 1) => verifyDeal({ ...sharing, holders: v.deals.length, dealer }, deal);

  test(`credentials.json: deals on ${v.suite}`, () => {
    const keys = (deals: string[]) =>
      issuerKeys(
        g2,
        deals.map((deal, i) => verify(fromHex(deal), i + 1)),
      );
    assert.equal(hex(encodeAll(keys(v.deals))), v.joint_key + v.public_shares.join(""));
    for (const { why, value } of v.bad_last_deals)
      assert.equal(
        verdict(() => keys(v.deals.with(-1, value))),
        why.slice(0, 2),
        why,
      );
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
  for (const [bytes] of mutations([valid], rounds)) {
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
    return readShuffle(
      generators,
      {
        ...v,
        ...lists,
        election,
        group,
        form: rulesOf(version ? 2 : 1).shuffleForm,
        key: points(group, v.key),
        m: v.rows,
      },
      proof,
    );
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

  // The digests stay as they are, so the challenges do too, and only an equation about that very word can fail.
  test(`${version}shuffle.json: each element of a list's first row counts, and so does each band's blinding`, async () => {
    const v =
      shuffles.cases.find((each) => each.verdict === "ok" && each.key.length > 64 && each.count > 0) ?? assert.fail();
    const width = v.key.length / 64;
    const replaced = (text: string, word: number, by: Uint8Array) => hex(join(split(fromHex(text), 32).with(word, by)));
    for (const [side, check] of [
      ["input_list", version ? "S15" : "S14"],
      ["output_list", "S14"],
    ] as const) {
      for (let word = 0; word <= width; word++) {
        const changed = { ...v, [side]: replaced(v[side], word, group.base.toBytes()) };
        assert.equal(await proofVerdict(() => read(changed)), check, `${side}, element ${word}`);
      }
    }
    const bandsOf = ({ rows, key }: typeof v) => (version ? rows / (key.length > 64 ? 2 : 4) : 1);
    for (const each of shuffles.cases.filter((each) => each.verdict === "ok")) {
      for (let band = 1; band <= bandsOf(each); band++) {
        const proof = fromHex(replaced(each.proof, -2 - band, group.scalars.encode(1n)));
        assert.equal(await proofVerdict(() => read(each, proof)), "S10", `${each.name}, band ${band} from the end`);
      }
    }
  });

  test(`fuzz: a changed proof of ${version}shuffle.json is refused`, () => {
    const v = at(shuffles.cases, 0);
    return fuzzProof(fromHex(v.proof), 20, (proof) => read(v, proof));
  });
}

test("v7/shuffle.json: no row leaves its box", async () => {
  const vectors = readVectors("v7/shuffle") as ShuffleVectors;
  const election = fromHex(vectors.election);
  for (const v of vectors.cases) {
    const lists = { input: list(v.input, v.input_list), output: list(v.output, v.output_list) };
    const statement = { ...v, ...lists, election, group, form: "bands" as const, key: points(group, v.key), m: v.rows };
    const read = () => readShuffle(new Generators(suites.production, election), statement, fromHex(v.proof));
    assert.equal(await proofVerdict(read), v.verdict, v.name);
  }
});

type Half = ShuffleVectors["cases"][number] & Record<"salt" | "digest", string>;
const pairs = readVectors("v3/pairs") as {
  election: string;
  cases: (Record<"name" | "verdict", string> & Record<"first" | "second", Half>)[];
};
const pairGenerators = new Generators(suites.production, fromHex(pairs.election));

function readHalf(role: "first" | "second", v: Half, proof: Uint8Array = fromHex(v.proof)) {
  const lists = { input: list(v.input, ""), output: list(v.output, v.output_list) };
  const statement = {
    ...v,
    ...lists,
    election: fromHex(pairs.election),
    group,
    form: "tall-bands" as const,
    key: points(group, v.key),
    m: v.rows,
  };
  return readShuffle(pairGenerators, { ...statement, partner: { role, salt: fromHex(v.salt) } }, proof);
}

test("v3/pairs.json", async () => {
  async function read(role: "first" | "second", v: Half) {
    const proof = readHalf(role, v);
    assert.equal(hex(proof.digest), v.digest);
    assert.equal(await proofVerdict(() => proof), "ok");
    assert.equal(await proofVerdict(() => proof.ofInput(list(v.input, v.input_list))), v.verdict);
    return proof;
  }
  for (const { name, verdict, first, second } of pairs.cases) {
    assert.equal(disagreement(await read("first", first), await read("second", second)) ?? "ok", verdict, name);
  }
});

test("fuzz: a changed proof of either partner is refused", async () => {
  const { first, second } = at(pairs.cases, 0);
  for (const [bytes, which] of mutations([fromHex(first.proof), fromHex(second.proof)], 10)) {
    const read = () => (which === 0 ? readHalf("first", first, bytes) : readHalf("second", second, bytes));
    assert.notEqual(await proofVerdict(read), "ok", hex(bytes));
  }
});

test("a shuffle's rows must make whole bands", () => {
  const [election, empty] = [new Uint8Array(32), list("", "")];
  const statement = { election, group, count: 0, box: 0, prover: "", position: 0, input: empty, output: empty };
  const read =
    (width: number, m: number, version = 2) =>
    () =>
      readShuffle(
        new Generators(suites.production, election),
        { ...statement, form: rulesOf(version).shuffleForm, key: generate(width, () => group.base), m },
        new Uint8Array(),
      );
  assert.deepEqual([read(1, 6), read(2, 3), read(2, 6)].map(verdict), ["S1", "S1", "S2"]);
  const tall = [read(1, 64), read(1, 36, 3), read(1, 72, 3), read(2, 34, 3), read(1, 64, 3)];
  assert.deepEqual(tall.map(verdict), ["S1", "S1", "S1", "S1", "S2"]);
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

const BOX_COUNTS = ["v2/count", "v5/count-rules", "v6/count-rules"].flatMap((file) =>
  (readVectors(file) as BoxCountVectors[]).map((v) => ({ file, v })),
);

for (const { file, v } of BOX_COUNTS) {
  test(`${file}.json: ${v.name}`, () => {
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
    const counted = count({ shapes: election.shapes, boxes, turnout: v.turnout, withdrawn, seed: fromHex(v.seed) });
    const result = inForm(counted, election.rules.resultForm);
    assert.deepEqual(result, v.result);
    assert.equal(hex(resultDigest(result)), v.digest);
  });
}

for (const file of LOGS) {
  const { manifest, rolls, steps } = readVectors(file) as LogVectors;
  const election = loadElection(utf8(manifest));

  test(`${file}.json: each step is appended, or refused by the check that it names`, () => {
    const log = new OfferedLog(election, rolls);
    for (const { name, entry, refusal } of steps) {
      assert.equal(
        verdict(() => log.append(bytes64(entry))),
        refusal ? name.split(" ")[0] : "ok",
        name,
      );
    }
    assert.equal(log.size, steps.filter(({ refusal }) => !refusal).length);
  });

  if (!steps.some(({ name }) => name === "ballot")) continue;
  test(`fuzz: a changed claim or ballot of ${file}.json is refused`, () => {
    const log = new OfferedLog(election, rolls);
    for (const { name, entry } of steps.filter(({ refusal }) => !refusal)) {
      if (name === "claim" || name === "ballot") fuzz(bytes64(entry), 15, (bytes) => log.append(bytes));
      log.append(bytes64(entry));
    }
  });
}

test("C6: neither an approval nor an amendment may make the roll heavier than the limit", () => {
  const real = loadElection(utf8((readVectors("log") as LogVectors).manifest));
  // The heaviest weight that a manifest allows would need millions of members.
  const weight = real.rules.mostVotes / 2;
  const election = { ...real, classes: real.classes.map((each) => ({ ...each, weight })) };
  let [roll, hash]: [Roll, Uint8Array] = [new Roll(election), new Uint8Array(32)];
  function list(first: number, rows: number) {
    for (const party of election.cards.registrar.keys()) {
      const entry = {
        party,
        first,
        keys: { rows, rowSize: 32, digest: hash },
        body: new Uint8Array(),
      } as Entry<"roll">;
      roll.extend(entry);
      roll.supply(entry, [new Uint8Array(32 * rows)]);
      hash = sha256(join([utf8("hustings/v2/roll"), hash]));
    }
  }
  const approve = (members: number) =>
    verdict(() => roll.approve({ agreed: { members, roll: hash } } as Entry<"approve">));
  list(0, 3);
  assert.equal(approve(3), "C6");
  [roll, hash] = [new Roll(election), new Uint8Array(32)];
  list(0, 2);
  assert.equal(approve(2), "ok");
  list(2, 1);
  assert.equal(
    verdict(() => roll.amend({ added: 1, struck: 0, roll: hash } as Entry<"amend">)),
    "C6",
  );
});

for (const version of VERSIONS) {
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
  for (const [bytes] of mutations([utf8(JSON.stringify(good))], 150)) {
    const text = fromUtf8(bytes);
    if (verdict(() => verifyFork(recordElection, text)) === "ok") assert.deepEqual(JSON.parse(text), good);
  }
});

test("a tile's number is written in groups of three digits", () => {
  assert.equal(tilePath(0, 1234067, 256), "tile/0/x001/x234/067");
  assert.equal(tilePath("entries", 0, 8), "tile/entries/000.p/8");
});

test("two false signatures that cancel do not pass in a batch", () => {
  const suite = suites["test-small"];
  const signed = suite.g1.base;
  const all = [1n, 2n, 0n].map((factor) => ({ signed, signature: signed.multiply(factor) }));
  assert.equal(firstFalseSignature(suite, suite.g2.base, all), all[1]);
});

test("errors in two proofs about lists do not cancel in their sum", async () => {
  const proofs = [5n, -5n].map((error) => ({
    lists: [],
    equations: [{ check: "S14", message: "", terms: [[error, group.base] as const] }],
  }));
  assert.deepEqual(
    (await batch.failures(proofs)).map((failure) => failure?.check),
    ["S14", "S14"],
  );
});

test("two false equations that cancel do not pass in a batch", () => {
  const equations = [0n, 0n, 0n, 5n, -5n, 0n].map((error) => ({ terms: [[error, group.base] as const] }));
  assert.equal(firstFalseEquation(group, equations), equations[3]);
});

test("A7: a chunk of over 16 MiB is damage to the copy, and no mixer's fault", async () => {
  const blobOf = (index: Uint8Array) =>
    new RecordCopy([{ name: "", read: () => Promise.resolve(index) }]).blob({
      rows: 1,
      rowSize: 1,
      columns: 1,
      digest: sha256(index),
    });
  assert.equal(await blobOf(new Uint8Array(2 ** 24)), undefined);
  await assert.rejects(blobOf(new Uint8Array(2 ** 24 + 1)), { check: "A7" });
});

test("v5/lists.json: a list of ciphertexts is cut by column", () => {
  for (const v of readVectors("v5/lists") as { rows: number; width: number; chunks: string[]; digest: string }[]) {
    const layout = { rows: v.rows, rowSize: 32 * (v.width + 1), columns: v.width + 1 };
    const bytes = new Uint8Array(v.rows * layout.rowSize);
    const view = new DataView(bytes.buffer);
    for (let i = 0; 32 * i < bytes.length; i++) view.setUint32(32 * i, i);
    const chunks = chunksOf(bytes, layout.rowSize, layout.columns);
    assert.deepEqual(
      chunks.map((chunk) => hex(sha256(chunk))),
      v.chunks,
    );
    assert.ok(chunks.every((chunk, i) => chunk.length === chunkLength(layout, i)));
    assert.equal(hex(listOf([rowsOf(layout, chunks)], layout.rowSize, layout.columns).digest), v.digest);
  }
});

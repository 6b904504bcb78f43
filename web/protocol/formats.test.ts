import assert from "node:assert/strict";
import { test } from "node:test";
import { verifyAddresses, type AddressBook } from "./addresses.ts";
import { fromUtf8, hex, utf8 } from "./bytes.ts";
import { verifyCheckpoint, verifyReceipt } from "./checkpoint.ts";
import { parseCode, readSpelling, spell, SpellingError } from "./code.ts";
import { parseEntry, verifySignatures } from "./entry.ts";
import { jointKeys } from "./keys.ts";
import { at, distinct } from "./lists.ts";
import { checkTheRest, loadElection } from "./manifest.ts";
import { Layout } from "./marks.ts";
import { bytes64, LOGS, mutations, readVectors, verdict, VERSIONS, type LogVectors } from "./testing.ts";

const log = readVectors("log") as LogVectors;
const election = loadElection(utf8(log.manifest));
const accepted = ({ steps }: LogVectors) => steps.filter((step) => !step.refusal).map((step) => bytes64(step.entry));
const entries = accepted(log);

type RecordVectors = { manifest: string } & Record<"checkpoints" | "receipts", Record<string, string>>;
const record = readVectors("record") as RecordVectors;
const recordElection = loadElection(utf8(record.manifest));

for (const file of LOGS) {
  test(`${file}.json: manifests`, () => {
    const log = readVectors(file) as LogVectors;
    const { id } = loadElection(utf8(log.manifest));
    assert.deepEqual([hex(id), spell(id)], [log.election, log.fingerprint]);
    for (const [name, { fill = "", times = 0, ...edit }] of Object.entries(log.bad_manifests)) {
      const text = log.manifest.replace(edit.old, edit.new.replaceAll("*", fill.repeat(times)));
      assert.equal(
        verdict(() => checkTheRest(loadElection(utf8(text)))),
        name.split(" ")[0],
        name,
      );
    }
  });
}

test("a manifest that uses every optional field is accepted", () => {
  for (const version of ["v2", "v3", "v4", "v5", "v6", "v7"]) {
    const { manifest, election } = readVectors(`${version}/every-field`) as LogVectors;
    assert.equal(hex(loadElection(utf8(manifest)).id), election);
  }
});

test("v7/every-field.json: each manifest with bad constituencies fails M26", () => {
  const { bad_constituencies } = readVectors("v7/every-field") as { bad_constituencies: Record<string, string> };
  assert.ok("M26 case 1" in bad_constituencies);
  for (const manifest of Object.values(bad_constituencies)) {
    assert.throws(() => checkTheRest(loadElection(utf8(manifest))), { check: "M26" }, manifest);
  }
});

for (const file of ["v5/sides", "v5/code-pages"]) {
  test(`${file}.json: each bad manifest fails the check that it names`, () => {
    const { good, bad } = readVectors(file) as Record<"good" | "bad", Record<string, string>>;
    const check = (manifest: string) => () => {
      checkTheRest(loadElection(utf8(manifest)));
    };
    for (const manifest of Object.values(good)) assert.doesNotThrow(check(manifest));
    for (const [name, manifest] of Object.entries(bad))
      assert.throws(check(manifest), { check: name.split(" ")[0] }, name);
  });
}

test("v5/bad-contests.json: each manifest fails the check that it names", () => {
  for (const [name, manifest] of Object.entries(readVectors("v5/bad-contests") as Record<string, string>)) {
    assert.throws(() => checkTheRest(loadElection(utf8(manifest))), { check: name.split(" ")[0] }, name);
  }
});

test("an address of the page has one narrow form, from version 3 on", () => {
  const vector = readVectors("v3/every-field") as { manifest: string; bad_first_addresses: string[] };
  const bad = vector.bad_first_addresses.map((address) =>
    vector.manifest.replace("https://vote.example.org/", address),
  );
  for (const manifest of [...bad, vector.manifest.replace('"version": 3', '"version": 2')]) {
    assert.throws(() => loadElection(utf8(manifest)), { check: "M1" }, manifest);
  }
});

for (const version of VERSIONS) {
  const log = readVectors(`${version}log`) as LogVectors;
  const election = loadElection(utf8(log.manifest));

  test(`${version}log.json: voting codes`, () => {
    for (const { typed, key } of log.codes) {
      const read = () => hex(election.suite.group.base.multiply(parseCode(election, typed).secret).toBytes());
      if (key) assert.equal(read(), key);
      else assert.throws(read, SpellingError);
    }
  });

  test(`${version}log.json: each class has its own key`, () => {
    const keys = election.classes.map(({ index }) => jointKeys(election, index, accepted(log)).credential);
    assert.ok(distinct(keys.map((key) => hex(key.toBytes()))));
  });

  test(`${version}record.json: checkpoints and receipts`, () => {
    const { manifest, checkpoints, receipts } = readVectors(`${version}record`) as RecordVectors;
    const election = loadElection(utf8(manifest));
    // Version 1's vectors are older than the numbers R7 to R9.
    const named: Partial<Record<string, string>> = version ? {} : { R7: "R1", R8: "R1", R9: "R2" };
    for (const [name, note] of Object.entries(checkpoints)) {
      const found = verdict(() => verifyCheckpoint(election, note));
      assert.equal(named[found] ?? found, name.startsWith("good") ? "ok" : name.slice(0, 2), name);
    }
    for (const [name, text] of Object.entries(receipts)) {
      assert.equal(verdict(() => verifyReceipt(election, text)) === "ok", name.startsWith("good"), name);
    }
  });
}

const logs = LOGS.map((file) => readVectors(file) as LogVectors);

test("fuzz: a changed manifest is refused, or is the one encoding of its value", () => {
  const full = ["v2", "v3", "v4", "v5", "v6", "v7"].map(
    (version) => readVectors(`${version}/every-field`) as LogVectors,
  );
  for (const [bytes] of mutations(
    [...logs, ...full].map(({ manifest }) => utf8(manifest)),
    1000,
  )) {
    verdict(() => assert.equal(`${JSON.stringify(loadElection(bytes).manifest, null, 1)}\n`, fromUtf8(bytes)));
  }
});

test("fuzz: a changed entry of a party is refused", () => {
  const signed = logs.flatMap((log) => {
    const election = loadElection(utf8(log.manifest));
    return accepted(log)
      .map((entry) => ({ election, entry }))
      .filter(({ entry }) => parseEntry(election, entry).role !== "voter");
  });
  for (const [bytes, which] of mutations(
    signed.map(({ entry }) => entry),
    5,
  )) {
    const { election } = at(signed, which);
    assert.notEqual(
      verdict(() => verifySignatures(election, parseEntry(election, bytes))),
      "ok",
      hex(bytes),
    );
  }
});

test("v2/log.json: address books", () => {
  const { manifest, network = "", bad_networks = {} } = readVectors("v2/log") as LogVectors;
  const check = (text: string) =>
    verdict(() => verifyAddresses(loadElection(utf8(manifest)), (JSON.parse(text) as { nodes: AddressBook }).nodes));
  assert.equal(check(network), "ok");
  for (const [name, edit] of Object.entries(bad_networks)) {
    assert.equal(check(network.replace(edit.old, edit.new)), name.slice(0, 2), name);
  }
});

test("v4/log.json: an intake node keeps its URL, and has its host to itself", () => {
  const { manifest, network = "", other_addresses = {} } = readVectors("v4/log") as LogVectors;
  const { nodes } = JSON.parse(network) as { nodes: AddressBook };
  assert.ok(Object.keys(other_addresses).length > 0);
  for (const [name, { party, address }] of Object.entries(other_addresses)) {
    const found = verdict(() => verifyAddresses(loadElection(utf8(manifest)), { ...nodes, [party]: address }));
    assert.equal(found, name.slice(0, 2), name);
  }
});

test("the joint keys need every issuer and mixer", () => {
  assert.equal(jointKeys(election, 0, entries).ballot.length, election.width);
  for (const kind of ["confirm", "mixer-key"]) {
    const index = entries.findIndex((entry) => parseEntry(election, entry).kind === kind);
    const forged = at(entries, index).map((byte, i) => (i === 5 ? byte ^ 1 : byte));
    assert.equal(
      verdict(() => jointKeys(election, 0, entries.toSpliced(index, 1))),
      "L14",
    );
    assert.equal(
      verdict(() => jointKeys(election, 0, entries.with(index, forged))),
      "L4",
    );
  }
});

test("the joint keys need each mixer's own proof", () => {
  const copied = log.steps.find(({ name }) => name === "L7 another mixer's key and proof") ?? assert.fail();
  assert.equal(
    verdict(() => jointKeys(election, 0, [bytes64(copied.entry), ...entries])),
    "K3",
  );
});

test("every number below a ballot's bound is one marking, and packs back to itself", () => {
  const layout = new Layout([
    { id: "a", rule: "scottish-stv", options: 4, seats: 2 },
    { id: "b", rule: "approval", options: 6, seats: 3 },
    { id: "c", rule: "motion", options: 3, seats: 1 },
  ]);
  const bound = 65 * (1 + 6 + 15 + 20) * 4;
  const payload = (value: number) => Uint8Array.of(...new Uint8Array(28), value >> 8, value & 255);
  for (let value = 0; value < bound; value++) {
    assert.deepEqual(layout.pack(layout.unpack(payload(value)) ?? []), payload(value));
  }
  assert.equal(layout.unpack(payload(bound)), undefined);
  assert.throws(() => layout.pack([[1, 1], [], []]), RangeError);
  assert.throws(() => layout.pack([[5], [], []]), RangeError);
  assert.throws(() => layout.pack([[], [], [1, 2]]), RangeError);
});

test("fuzz: a changed checkpoint or receipt is refused", () => {
  const good = [record.checkpoints, record.receipts].map((texts) => utf8(texts["good"] ?? ""));
  for (const [bytes, which] of mutations(good, 200)) {
    const verify = which === 0 ? verifyCheckpoint : verifyReceipt;
    assert.notEqual(
      verdict(() => verify(recordElection, fromUtf8(bytes))),
      "ok",
      fromUtf8(bytes),
    );
  }
});

test("fuzz: a changed voting code is refused, or is read as the same code", () => {
  const { typed } = at(log.codes, 0);
  for (const [bytes] of mutations([utf8(typed)], 2000)) {
    const text = fromUtf8(bytes);
    try {
      parseCode(election, text);
      assert.equal(spell(readSpelling(text)), typed);
    } catch (error) {
      if (!(error instanceof SpellingError)) throw error;
    }
  }
});

test("a later receipt or manifest is refused for its version", () => {
  assert.throws(() => verifyReceipt(election, "c2sp.org/tlog-proof@v2\nanything"), /version/);
  assert.throws(() => loadElection(utf8('{"version": 99}')), /version/);
});

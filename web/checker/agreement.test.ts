/** The two checkers side by side. These tests need bin/hustings, which `make test` builds. */
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { fromUtf8, hex, utf8 } from "../protocol/bytes.ts";
import { at, generate } from "../protocol/lists.ts";
import type { ContestResult } from "../protocol/result.ts";
import { mutate, seeded } from "../protocol/testing.ts";
import { checkRecord, type Report } from "./check.ts";
import { decide } from "./count.ts";
import { folderSource } from "./folder.ts";
import { hustings, recordVectors, run, writeFolder } from "./testing.ts";

type Verdict = Pick<Report, "verdict" | "failure" | "seed" | "result"> & Partial<Pick<Report, "rejected">>;

function essence({ verdict, failure, rejected, seed, result }: Verdict) {
  const named = (rejected ?? []).map(({ party, check }) => `${party} ${check}`);
  return { verdict, check: failure?.check, party: failure?.party, rejected: named, ...(!failure && { seed, result }) };
}

/** Asserts that `hustings verify` finds what the second checker does, and returns that. */
async function agree(folder: string, second: () => Promise<Report>, ...flags: string[]) {
  const [first, report] = await Promise.all([hustings("verify", "--json", folder, ...flags), second()]);
  assert.equal(first.status, report.verdict === "verified" ? 0 : 1, first.stderr);
  assert.deepEqual(essence(report), essence(JSON.parse(first.stdout) as Verdict));
  assert.deepEqual(report.margins ?? {}, (JSON.parse(first.stdout) as Report).margins ?? {});
  if (report.verdict === "verified") {
    const { extensions = [], stamped_claims = [] } = JSON.parse(first.stdout) as Partial<NonNullable<Report["log"]>>;
    const moves = extensions.map((each) => Object.fromEntries(Object.entries(each).filter(([key]) => key !== "text")));
    assert.deepEqual([report.log?.extensions, report.log?.stamped_claims], [moves, stamped_claims]);
  }
  return essence(report);
}

const agreeOn = (folder: string) => agree(folder, () => checkRecord([folderSource(folder)]));

for (const file of [
  "checker",
  "custodians",
  "v2/checker",
  "v2/custodians",
  "v2/boxes",
  "v2/wide",
  "v3/checker",
  "v3/custodians",
  "v4/checker",
  "v5/paper-record",
  "v7/checker",
  "v7/stacks",
  "v7/incomplete-record",
]) {
  const { cases, seed, result } = recordVectors(file);
  for (const { name, files, check, party, links_checked, ...expected } of cases) {
    test(`${file}.json: ${name}`, async (t) => {
      const folder = writeFolder(t, files);
      const report = checkRecord([folderSource(folder)]);
      const { verdict, ...found } = await agree(folder, () => report);
      const rejected = expected.rejected_by_every_link ?? expected.rejected ?? [];
      assert.equal(verdict === "verified", !check);
      assert.deepEqual(found, { check, party, rejected, ...(!check && { seed, result }) });
      if (links_checked !== undefined) assert.equal((await report).links_checked, links_checked);
    });
  }
}

for (const version of [1, 2, 3, 4, 5, 6]) {
  test(`both checkers verify the records that the release of version ${version} left`, async (t) => {
    const folder = writeFolder(t, new Map());
    await run("tar", "-xzf", `cmd/hustings/testdata/released/version${version}.tar.gz`, "-C", folder);
    for (const name of ["plain", "cheat", "custodians", "classes"].slice(0, 2 + version)) {
      const record = join(folder, "records", name);
      const second = () => checkRecord([folderSource(record)], { allowInsecure: true });
      assert.equal((await agree(record, second, "--allow-insecure")).verdict, "verified", name);
    }
  });
}

test("both checkers count a record of version 5 by the rules that it had", async (t) => {
  const folder = writeFolder(t, new Map());
  await run("tar", "-xzf", "cmd/hustings/testdata/released/counts5.tar.gz", "-C", folder);
  assert.equal((await agreeOn(join(folder, "record"))).verdict, "verified");
});

const { good, cases } = recordVectors("checker");

test("both checkers call a folder that lacks a file unfinished", async (t) => {
  for (const kind of ["manifest", "checkpoint", "tile/0", "tile/entries", "chunk/"]) {
    const files = new Map(good);
    files.delete([...good.keys()].find((path) => path.startsWith(kind)) ?? assert.fail(kind));
    assert.equal((await agreeOn(writeFolder(t, files))).verdict, "unfinished", kind);
  }
});

test("fuzz: both checkers blame the publisher, by the same check, for a changed file", async (t) => {
  const below = seeded("files");
  const paths = [...good.keys()];
  const chunks = paths.filter((path) => path.startsWith("chunk/"));
  const others = paths.filter((path) => !chunks.includes(path));
  for (const path of [...others, ...others, ...others, ...generate(3, () => at(chunks, below(chunks.length)))]) {
    const files = new Map(good).set(path, mutate(good.get(path) ?? assert.fail(), below));
    assert.equal((await agreeOn(writeFolder(t, files))).party, "publisher", path);
  }
});

test("both checkers name the replicas that signed a conflicting checkpoint", async (t) => {
  const { files } = cases.find(({ name }) => name === "completions come out of order") ?? assert.fail();
  const [folder, other] = [writeFolder(t, good), writeFolder(t, files)];
  const second = () =>
    checkRecord([folderSource(folder)], { seen: [fromUtf8(files.get("checkpoint") ?? assert.fail())] });
  assert.equal((await agree(folder, second, "--seen", join(other, "checkpoint"))).check, "A17");
});

test("both checkers judge every file that is given with --seen", async (t) => {
  const { files } = cases.find(({ name }) => name === "completions come out of order") ?? assert.fail();
  const [folder, other] = [writeFolder(t, good), writeFolder(t, files)];
  for (const order of [
    [other, folder],
    [folder, other],
  ]) {
    const paths = order.map((each) => join(each, "checkpoint"));
    const second = () => checkRecord([folderSource(folder)], { seen: paths.map((path) => readFileSync(path, "utf8")) });
    assert.equal((await agree(folder, second, ...paths.flatMap((path) => ["--seen", path]))).check, "A17");
  }
});

test("both checkers take a receipt as a member saves or mails it", async (t) => {
  const folder = writeFolder(t, new Map());
  await run("tar", "-xzf", "cmd/hustings/testdata/released/version2.tar.gz", "-C", folder);
  const [record, file] = [join(folder, "records/plain"), join(folder, "voting/receipt.txt")];
  const saved = readFileSync(file, "utf8");
  for (const text of [saved, saved.slice(saved.indexOf("c2sp.org/")), saved.replace(/.{1,60}/g, "> $&\r\n")]) {
    writeFileSync(file, text);
    const second = () => checkRecord([folderSource(record)], { seen: [text] });
    assert.equal((await agree(record, second, "--seen", file)).verdict, "verified");
  }
});

test("the second checker passes over no receipt in a file that is given with --seen", async (t) => {
  const folder = writeFolder(t, new Map());
  await run("tar", "-xzf", "cmd/hustings/testdata/released/version2.tar.gz", "-C", folder);
  const saved = readFileSync(join(folder, "voting/receipt.txt"), "utf8");
  const check = (text: string) => checkRecord([folderSource(join(folder, "records/plain"))], { seen: [text] });
  assert.equal((await check(saved + saved)).verdict, "verified");
  const checkpoint = saved.slice(saved.lastIndexOf("\nhustings/"));
  for (const other of [saved.replace("\nindex ", "\nindex 1"), saved.replaceAll("\n", "\n| "), checkpoint]) {
    const { failure } = await check(other + saved);
    assert.deepEqual([failure?.check, failure?.party], ["A17", "user"]);
  }
});

test("both count random STV contests, full of ties, alike", async (t) => {
  const below = seeded("stv");
  for (let round = 0; round < 75; round++) {
    const rule = at(["scottish-stv", "meek", "ers97"] as const, round % 3);
    const options = 1 + below(8);
    const seats = 1 + below(options);
    const ballots = generate(below(30), () => [...new Set(generate(1 + below(options), () => 1 + below(options)))]);
    const names = generate(options + 1, (i) => `"${i}"`);
    const blt = [`${options} ${seats}`, ...ballots.map((ranking) => `1 ${ranking.join(" ")} 0`), "0", ...names].join(
      "\n",
    );
    const seed = Uint8Array.from(generate(32, () => below(256)));
    const file = join(writeFolder(t, new Map([["ballots.blt", utf8(blt)]])), "ballots.blt");
    const { stdout } = await hustings("count", "--rule", rule, "--json", "--seed", hex(seed), file);
    const { winners, quota, stages, undecided, tied } = JSON.parse(stdout) as ContestResult;
    const papers = ballots.map((marks) => ({ marks, weight: 1n }));
    const second = decide({ id: "", rule, options, seats, papers, absent: [], electorate: 0, seed });
    // Where the quota changes, each stage has its own, and the command repeats one of those.
    const first = { winners, quota, stages, ...(tied && { undecided, tied }) };
    assert.deepEqual({ ...second, quota: second.quota ?? quota }, first, `${rule}\n${blt}`);
  }
});

/** Returns a small election of four boxes, up to two elements wide, in which two mixers cheat. */
function federation(voters: number) {
  return {
    name: "second-checker",
    seed: 1,
    members: voters + 10,
    classes: [
      { id: "north", share: 0.5 },
      { id: "south", share: 0.3 },
      { id: "societies", share: 0.2, weight: 250 },
    ],
    contests: [
      { id: "board", rule: "scottish-stv", seats: 3, candidates: 56, zipf: 1, mean_marks: 4 },
      { id: "audit", rule: "approval", seats: 2, candidates: 5, mean_marks: 2, classes: ["north"] },
      { id: "merger", rule: "motion" },
      { id: "levy", rule: "motion", classes: ["south"] },
    ],
    arrivals: [{ seconds: 1, per_second: voters }],
    behaviour: { abandon: 0.05, blank: 0.1, undecodable: 0.1 },
    faults: [
      { at: "shuffle:50%", do: "cheat", node: "mixer:2" },
      { at: "decrypt:50%", do: "cheat", node: "mixer:3" },
    ],
  };
}

/** Rehearses a workload with three mixers, and returns the record's folder. */
async function rehearse(t: TestContext, suite: string, workload: object): Promise<string> {
  const folder = writeFolder(t, new Map([["workload.json", utf8(JSON.stringify(workload))]]));
  const cluster = ["--replicas=3", "--issuers=3", "--intakes=1", "--mixers=3", `--suite=${suite}`];
  const { status, stderr } = await hustings(
    "rehearse",
    join(folder, "workload.json"),
    "--dir",
    join(folder, "run"),
    ...cluster,
  );
  assert.equal(status, 0, stderr);
  return join(folder, "run", "record");
}

const secondCheck = (folder: string, flags = "") => run("make", "second-check", `RECORD=${folder}`, `FLAGS=${flags}`);

// The larger rehearsal fills a tile, so that its tree has two levels of them.
for (const [suite, voters] of [
  ["production", 30],
  ["test-small", 200],
] as const) {
  test(`the second checker passes a fresh rehearsal on ${suite}, and names its cheats`, async (t) => {
    const folder = await rehearse(t, suite, federation(voters));
    const second = async () => {
      const { status, stdout, stderr } = await secondCheck(folder, "--json --allow-insecure");
      assert.equal(status, 0, stdout + stderr);
      return JSON.parse(stdout) as Report;
    };
    const { check, rejected } = await agree(folder, second, "--allow-insecure");
    assert.equal(check, undefined);
    assert.deepEqual(new Set(rejected.map((each) => each.split(" ")[0])), new Set(["mixer:2", "mixer:3"]));
    if (suite === "production") return;
    assert.match((await secondCheck(folder, "--allow-insecure")).stdout, /VERIFIED, but on INSECURE groups/);
    const refused = await secondCheck(folder);
    assert.equal(refused.status, 1);
    assert.match(refused.stdout, /FAILED check A3/);
  });
}

// A paper of 108 elements makes chunks of 303 plaintexts, so the first mixer's slice has chunks 0 and 3.
test("both checkers put slices of several chunks back in order", async (t) => {
  const contests = generate(3, (i) => ({
    id: `c${i}`,
    rule: "scottish-stv",
    seats: 1,
    candidates: 1000,
    zipf: 3,
    mean_marks: 1,
  }));
  const workload = { name: "wide", seed: 1, members: 950, contests, arrivals: [{ seconds: 5, per_second: 190 }] };
  const folder = await rehearse(t, "test-small", workload);
  const second = () => checkRecord([folderSource(folder)], { allowInsecure: true });
  assert.equal((await agree(folder, second, "--allow-insecure")).verdict, "verified");
});

test("a failed check exits 1 and shows no result, in every output mode", async (t) => {
  const { files } = cases.find(({ name }) => name === "a ballot is swapped in a shuffle") ?? assert.fail();
  const folder = writeFolder(t, files);
  const [text, json] = await Promise.all([secondCheck(folder), secondCheck(folder, "--json")]);
  assert.deepEqual([text.status, json.status], [1, 1]);
  assert.match(text.stdout, /by mixer:2 fails S14.*\nFAILED check A12, at fault mixer:2/);
  assert.doesNotMatch(text.stdout, /elected|VERIFIED/);
  const { verdict, result } = JSON.parse(json.stdout) as Report;
  assert.deepEqual([verdict, result], ["wrong", undefined]);
});

test("a missing record, a wrong identity and a wrong option each exit 1", async (t) => {
  const folder = writeFolder(t, good);
  const runs = [secondCheck(join(folder, "none")), secondCheck(folder, "--election 00"), secondCheck(folder, "--none")];
  for (const { status, stdout } of await Promise.all(runs)) assert.equal(status, 1, stdout);
});

test("a path that is no folder is blamed on nobody", async (t) => {
  const folder = writeFolder(t, good);
  for (const name of ["none", "manifest"]) {
    const { status, stdout, stderr } = await secondCheck(join(folder, name));
    assert.deepEqual([status, stdout], [1, ""]);
    assert.match(stderr, /^error: (ENOENT|ENOTDIR)/m);
  }
});

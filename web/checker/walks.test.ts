/**
 * The two checkers side by side on random elections, which audit/walks_test.go plays and judges. FIRST_WALK and WALKS
 * choose the seeds.
 */
import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { fromUtf8, utf8 } from "../protocol/bytes.ts";
import { verifyCheckpoint } from "../protocol/checkpoint.ts";
import { checkTheRest, loadElection } from "../protocol/manifest.ts";
import { addSheet, loadHead } from "../protocol/sheets.ts";
import { bytes64, verdict, type LogVectors } from "../protocol/testing.ts";
import { checkRecord, type Report } from "./check.ts";
import { OfferedLog, run, writeFolder } from "./testing.ts";

type FirstReport = Partial<Report> & { chain?: { party: string }[] };

type Texts = { bytes: string; valid: boolean }[];

interface Walk extends Pick<LogVectors, "manifest" | "rolls" | "steps"> {
  manifests: Texts;
  notes: Texts;
  records: { name: string; files: Record<string, string>; report: FirstReport }[];
}

type ClassedPoll = Pick<Walk, "records"> & { head: string; sheets: string[] };

const [first, walks] = [Number(process.env["FIRST_WALK"] ?? 0), Number(process.env["WALKS"] ?? 24)];

/**
 * Returns what the specification fixes of a report. An entry may be rejected under any check that it fails, any
 * custodian may be at fault for an open place, and a checker may stop at a check that fails.
 */
function essence({ verdict, failure, rejected = [], ...rest }: FirstReport, links: readonly string[]) {
  const party = failure?.check === "A12" ? failure.party.replace(/custodian:\d+/, "a custodian") : failure?.party;
  const mixed = !failure || ["A13", "A14", "A15", "A16"].includes(failure.check);
  return {
    ...{ verdict, check: failure?.check, party },
    ...(mixed && { links, rejected: rejected.map(({ entry }) => entry) }),
    ...(!failure && {
      seed: rest.seed,
      result: rest.result ?? null,
      margins: rest.margins ?? {},
      alone: rest.links_checked,
    }),
  };
}

function agreeOnTexts(texts: Texts, check: (bytes: Uint8Array) => unknown): void {
  for (const { bytes, valid } of texts) {
    const found = verdict(() => check(bytes64(bytes)));
    assert.equal(found === "ok", valid, `${found}: ${JSON.stringify(fromUtf8(bytes64(bytes)))}`);
  }
}

async function agreeOn({ manifest, manifests, notes, rolls, steps, records }: Walk): Promise<void> {
  const election = loadElection(utf8(manifest));
  agreeOnTexts(manifests, (bytes) => checkTheRest(loadElection(bytes)));
  agreeOnTexts(notes, (bytes) => verifyCheckpoint(election, fromUtf8(bytes)));

  const log = new OfferedLog(election, rolls);
  for (const [i, { name, entry, refusal = "ok" }] of steps.entries()) {
    const found = verdict(() => log.append(bytes64(entry)));
    assert.equal(found === "ok", refusal === "ok", `step ${i}, ${name}: ${refusal} in Go, and ${found} here`);
  }

  await agreeOnRecords(records);
}

async function agreeOnRecords(records: Walk["records"]): Promise<void> {
  for (const { name, files, report } of records) {
    const source = {
      name,
      list: () => Promise.resolve(Object.keys(files)),
      read: (path: string) => Promise.resolve(bytes64(files[path] ?? assert.fail("it is missing"))),
    };
    const second = await checkRecord([source], { allowInsecure: true });
    const links = (report.chain ?? []).map(({ party }) => party);
    assert.deepEqual({ name, ...essence(second, second.chains?.flat() ?? []) }, { name, ...essence(report, links) });
  }
}

test("both checkers give the same verdicts on random elections", async (t) => {
  const folder = writeFolder(t, new Map());
  const flags = [`-first-walk=${first}`, `-walks=${walks}`, `-walks-to=${folder}`];
  const { status, stdout, stderr } = await run("go", "test", "./audit", "-count=1", "-run=RandomElections", ...flags);
  for (let seed = first; seed < first + walks; seed++) {
    await t.test(`seed ${seed}`, () => agreeOn(JSON.parse(readFileSync(join(folder, `${seed}.json`), "utf8")) as Walk));
  }
  assert.equal(status, 0, stdout + stderr);
});

test("both checkers count random classes alike, and refuse whatever is moved between them", async (t) => {
  const folder = writeFolder(t, new Map());
  const go = await run("go", "test", "./audit", "-count=1", "-run=RandomClasses", `-classed-to=${folder}`);
  assert.equal(go.status, 0, go.stdout + go.stderr);
  const names = readdirSync(folder);
  assert.ok(names.length > 0);
  for (const name of names) {
    const { records, head, sheets } = JSON.parse(readFileSync(join(folder, name), "utf8")) as ClassedPoll;
    await t.test(name, async () => {
      await agreeOnRecords(records);
      const device = loadHead(bytes64(head));
      for (const [own, sheet] of sheets.entries()) {
        for (const index of sheets.keys()) {
          assert.equal(
            verdict(() => addSheet(device, index, bytes64(sheet))),
            index === own ? "ok" : "C12",
          );
        }
      }
    });
  }
});

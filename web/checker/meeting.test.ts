import assert from "node:assert/strict";
import { test } from "node:test";
import { fromUtf8, utf8 } from "../protocol/bytes.ts";
import { parseEntry, type Entry } from "../protocol/entry.ts";
import { checkTheRest, loadElection } from "../protocol/manifest.ts";
import { roundOf } from "../protocol/meeting.ts";
import { bytes64, mutations, readVectors, verdict, type LogVectors } from "../protocol/testing.ts";
import { checkRecord } from "./check.ts";
import { folderSource } from "./folder.ts";
import { recordVectors, writeFolder } from "./testing.ts";
import { describe } from "./text.ts";

const { good, cases, seed, result } = recordVectors("v7/meeting-record");

for (const { name, files, check, party } of cases) {
  test(`v7/meeting-record.json: ${name}`, async (t) => {
    const report = await checkRecord([folderSource(writeFolder(t, files))]);
    assert.deepEqual([report.failure?.check, report.failure?.party], [check, party], report.failure?.message);
    assert.equal(report.verdict === "verified", !check);
    if (check) return;
    const [first, second] = report.rounds ?? [];
    assert.deepEqual(
      [first?.void, first?.result],
      [{ reason: "A mixer is lost", shares_may_have_left: false }, undefined],
    );
    assert.deepEqual([second?.seed, second?.result], [seed, result]);
    assert.match(
      describe(report),
      /ROUND 1.*VOID: A mixer is lost.*ROUND 2.*without: mixer:2, issuer:1.*not carried.*VERIFIED$/s,
    );
  });
}

test("a checkpoint that a member holds is compared with the round that it is about", async (t) => {
  const { files } = cases.find(({ name }) => name === "a meeting whose void round has another ballot") ?? assert.fail();
  const { files: reworded } = cases.find(({ name }) => name === "a round has another wording") ?? assert.fail();
  const folder = writeFolder(t, good);
  async function blame(record: typeof good) {
    const seen = [fromUtf8(record.get("r/1/checkpoint") ?? assert.fail())];
    const { failure } = await checkRecord([folderSource(folder)], { seen });
    return failure && `${failure.check} ${failure.party}`;
  }
  assert.match((await blame(files)) ?? "", /^A17 board:1/);
  assert.equal(await blame(reworded), "A17 user");
});

test("fuzz: no changed agenda gives a round", () => {
  const { manifest, steps } = readVectors("v7/meeting") as LogVectors;
  const meeting = loadElection(utf8(manifest));
  const { entry } = steps.find(({ name }) => name === "notice") ?? assert.fail();
  const notice = parseEntry(meeting, bytes64(entry)) as Entry<"notice">;
  const judge = (agenda: Uint8Array) => verdict(() => roundOf(meeting, { ...notice, agenda }, checkTheRest));
  assert.equal(judge(notice.agenda), "ok");
  for (const [agenda] of mutations([notice.agenda], 200)) assert.notEqual(judge(agenda), "ok", fromUtf8(agenda));
});

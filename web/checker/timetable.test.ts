import assert from "node:assert/strict";
import { test } from "node:test";
import { utf8 } from "../protocol/bytes.ts";
import type { Entry } from "../protocol/entry.ts";
import { loadElection } from "../protocol/manifest.ts";
import { readVectors, verdict } from "../protocol/testing.ts";
import { Timetable, type Postponement } from "./timetable.ts";

const { histories } = readVectors("v7/timetable") as { histories: { manifest: string; events: string[] }[] };

function report([party, at, letters = ""]: string[]) {
  const facts = (["open", "works", "empty", "fresh"] as const).filter((_, i) => letters[i] !== "-");
  return { party: Number(party), at: Number(at), facts } as Entry<"report">;
}

function postponement([deadline, cause, from, until]: string[]) {
  return { deadline: Number(deadline), cause, from: Number(from), until: Number(until) } as Postponement;
}

test("v7/timetable.json: each event leaves the step due that it names", () => {
  for (const { manifest, events } of histories) {
    const table = new Timetable(loadElection(utf8(manifest)));
    const turnout = { claims: 0, ballots: 0 };
    const actions: Record<string, (words: string[]) => unknown> = {
      report: (words) => table.report(report(words), turnout),
      claim: () => turnout.claims++,
      ballot: () => turnout.ballots++,
      extend: ([deadline]) => table.extend(Number(deadline)),
      stop: () => table.stop(),
      end: () => table.end(),
      postpone: (words) => table.postpone(postponement(words)),
      "last-call": () => table.lastCall(),
    };
    for (const line of events.filter((each) => each !== "close")) {
      const [[name = "", ...words] = [], due] = line.split(": ").map((part) => part.split(" "));
      (actions[name] ?? assert.fail(line))(words);
      assert.deepEqual(table.due(turnout), due?.[0] === "postpone" ? postponement(due.slice(1)) : due?.[0], line);
    }
  }
});

test("W4: one replica can log only 1,000 reports while the others log none", () => {
  const table = new Timetable(loadElection(utf8((readVectors("v7/closing") as { manifest: string }).manifest)));
  const log = (at: number) => verdict(() => table.report(report(["0", `${at}`, "ow--"]), { claims: 0, ballots: 0 }));
  for (let at = 0; at < 1000; at++) assert.equal(log(1000 * at), "ok");
  assert.equal(log(1e6), "W4");
});

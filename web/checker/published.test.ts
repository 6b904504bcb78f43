/** The STV rules against counts that others made. The files are no part of the project, and lie in ../shared/stv. */
import assert from "node:assert/strict";
import { existsSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { at } from "../protocol/lists.ts";
import type { StvRule } from "../protocol/marks.ts";
import type { Stage } from "../protocol/result.ts";
import { RULES } from "./count.ts";
import type { Outcome } from "./totals.ts";

const FOLDER = new URL("../../../shared/stv/", import.meta.url);
const skip = !existsSync(FOLDER) && "../shared/stv is absent";

const read = (name: string) => readFileSync(new URL(name, FOLDER), "utf8");

/** Counts a ballot file that has only a first line, rankings and names. */
function countFile(rule: StvRule, name: string): Outcome {
  const [heading = [], ...rows] = read(`${name}.blt`)
    .split("\n")
    .map((line) => line.trim().split(/ +/).map(Number));
  const end = rows.findIndex(([weight]) => weight === 0);
  const papers = rows.slice(0, end).map((row) => ({ weight: BigInt(at(row, 0)), marks: row.slice(1, -1) }));
  const shape = { id: name, rule, options: at(heading, 0), seats: at(heading, 1) };
  // pyRCV2 lacks rule 5.2.2(b), as version 5 does.
  const older = { surplusFirst: name === "ers97/r86" };
  return RULES[rule]({ ...shape, older, papers, absent: [], electorate: 0, seed: new Uint8Array(32) });
}

const wards = () => JSON.parse(read("meek.json")) as Record<string, { winners: number[]; final_votes: Stage["votes"] }>;

test("Scottish STV gives the councils' figures", { skip }, () => {
  for (const ward of Object.keys(wards())) {
    const { winners, quota, stages } = countFile("scottish-stv", ward);
    const figures = { winners, quota, stages: stages.map(({ stage, votes }) => ({ stage, votes })) };
    assert.deepEqual(figures, JSON.parse(read(`${ward}.expected.json`)), ward);
  }
});

test("Meek gives Droop's winners and totals", { skip }, () => {
  for (const [ward, expected] of Object.entries(wards())) {
    const { winners, stages } = countFile("meek", ward);
    const final_votes = Object.fromEntries(winners.map((winner) => [winner, stages.at(-1)?.votes[winner]]));
    assert.deepEqual({ winners, final_votes }, expected, ward);
  }
});

// pyRCV2 lists no stage that moves no paper. In r36 it stops one stage early, as it lacks the rulebook's rule 5.4.8.
test("ERS97 gives pyRCV2's stages", { skip }, () => {
  for (const name of ["ot11", "r20", "r36", "r86"]) {
    const blocks = read(`ers97/${name}.stages.txt`)
      .split(/^stage /m)
      .slice(1);
    const expected = blocks.map((block) =>
      Array.from(block.matchAll(/: (\d+\.\d\d)$/gm), ([, total]) => `${total}000`),
    );
    const { stages } = countFile("ers97", `ers97/${name}`);
    const rows = stages.map(({ votes, non_transferable = "0.00000" }) => [...Object.values(votes), non_transferable]);
    const moved = rows.filter((row, i) => row.join() !== rows[i - 1]?.join());
    assert.deepEqual(name === "r36" ? moved.slice(0, -1) : moved, expected, name);
  }
});

import assert from "node:assert/strict";
import { test } from "node:test";
import { en } from "../locale/board/texts.ts";
import { utf8 } from "../protocol/bytes.ts";
import { at } from "../protocol/lists.ts";
import { loadElection } from "../protocol/manifest.ts";
import { isStv } from "../protocol/marks.ts";
import { excludedAt, type Result } from "../protocol/result.ts";
import { readVectors } from "../protocol/testing.ts";
import { Text, TEXTS } from "../ui/text.tsx";
import { explainContest } from "./reasons.ts";
import { explainStage } from "./story.ts";

TEXTS.en = en;

test("under every rule, the page names each candidate whose fate a count or a stage decided", () => {
  for (const vector of ["v5/count-rules", "v6/count-rules"].flatMap(readVectors) as {
    name: string;
    manifest: string;
    result: Result;
  }[]) {
    const { manifest } = loadElection(utf8(vector.manifest));
    const text = new Text("en", manifest);
    for (const [i, contest] of manifest.contests.entries()) {
      const result = at(vector.result.contests, i);
      const check = (sentences: string[], ...lists: (readonly number[] | undefined)[]) => {
        const told = sentences.join(" ");
        assert.doesNotMatch(told, /NaN|undefined|stage 0|: \.|“”/, vector.name);
        for (const option of lists.flatMap((list) => list ?? [])) {
          assert.ok(told.includes(text.option(contest, option).text), `${vector.name}: ${option} in ${told}`);
        }
      };
      const props = { contest, result };
      check(
        explainContest(text, props, manifest.contests),
        result.tied,
        result.elected_elsewhere,
        result.without_limits,
        result.without_limits && result.winners,
        contest.candidates?.flatMap(({ tags }, c) => (tags ? c + 1 : [])),
      );
      if (contest.limits)
        assert.doesNotMatch(explainContest(text, props, []).join(), /sure of a seat|enough for a seat/);
      for (const [index, stage] of isStv(contest.rule) ? result.stages.entries() : []) {
        const { elected, lot, seat_lot, guarded, doomed } = stage;
        check(explainStage(text, props, index), excludedAt(stage), elected, lot, seat_lot, guarded, doomed);
        if (!lot && !seat_lot) assert.doesNotMatch(explainStage(text, props, index).join(), /a lot decided/);
      }
    }
  }
});

import assert from "node:assert/strict";
import { test } from "node:test";
import { sha256 } from "@noble/hashes/sha2.js";
import { RULES } from "../checker/count.ts";
import { countVersion1 } from "../checker/testing.ts";
import { uint } from "../protocol/bytes.ts";
import { at, generate } from "../protocol/lists.ts";
import type { Contest } from "../protocol/manifest.ts";
import type { Shape } from "../protocol/marks.ts";
import { resultDigest, type Result } from "../protocol/result.ts";
import { en } from "../locale/board/texts.ts";
import { Text, TEXTS } from "../ui/text.tsx";
import { shareReached } from "./percent.ts";
import { explainContest } from "./reasons.ts";
import { explainStage } from "./story.ts";
import { largestResult, fromSignedNumbers } from "./signed.ts";

TEXTS.en = en;

const SEED = new Uint8Array(32);
const text = new Text("en");

/** Counts one contest, whose ballots are given as a number of copies and a marking, and reads it as the page does. */
function counted(rule: Shape["rule"], options: number, seats: number, ...piles: [number, number[]][]) {
  const shapes = [{ id: "c", rule, options, seats }];
  const ballots = piles.flatMap(([copies, marks]) => generate(copies, () => [marks]));
  const full = countVersion1(shapes, ballots, SEED);
  const candidates = rule === "motion" ? undefined : generate(options, (i) => ({ name: "ABCDEFGH".charAt(i) }));
  const contest: Contest = { id: "c", rule, title: "", seats, candidates };
  return { shapes, full, contest, result: at(fromSignedNumbers(shapes, full).contests, 0) };
}

test("the signed totals give back every stage of the count, except which candidate without votes went first", () => {
  for (let seed = 0; seed < 500; seed++) {
    let draws = 0;
    const draw = (below: number) => at([...sha256(uint(6, 10_000 * seed + draws++))], 0) % below;
    const options = 1 + draw(7);
    const ranking = () => [...new Set(generate(1 + draw(options), () => 1 + draw(options)))];
    const piles = generate(draw(12), (): [number, number[]] => [1 + draw(4), ranking()]);
    const { full, shapes, result } = counted("scottish-stv", options, 1 + draw(options), ...piles);
    assert.deepEqual(resultDigest(fromSignedNumbers(shapes, full)), resultDigest(full));
    for (const [i, real] of at(full.contests, 0).stages.entries()) {
      const shown = at(result.stages, i);
      const nameless = i > 0 && !shown.excluded && !shown.surplus;
      if (nameless) assert.equal(at(result.stages, i - 1).votes[real.excluded ?? 0], "0.00000", `seed ${seed}`);
      const fields = ["votes", "elected", "non_transferable", "surplus", "excluded", "lot"] as const;
      for (const field of fields.slice(0, nameless ? 4 : undefined)) {
        assert.deepEqual(shown[field], real[field], `seed ${seed}, stage ${i + 1}, ${field}`);
      }
    }
  }
});

test("nothing that the signature leaves out reaches the page", () => {
  const { shapes, full } = counted("scottish-stv", 3, 1, [4, [1]], [3, [2]], [2, [3, 2]]);
  const contest = at(full.contests, 0);
  const [first, second] = [at(contest.stages, 0), at(contest.stages, 1)];
  const stages = [
    { ...first, elected: [3], lot: [1, 2], non_transferable: "5.00000", votes: { ...first.votes, 1: "40.0000" } },
    { ...second, excluded: 1, tied: [1, 3] },
  ];
  const changed: Result = { ...full, contests: [{ ...contest, stages, withdrawn: [1], unfilled: 1, valid_votes: 99 }] };
  assert.deepEqual(resultDigest(changed), resultDigest(full));
  assert.deepEqual(fromSignedNumbers(shapes, changed), fromSignedNumbers(shapes, full));
});

test("a result says who was tied, what settled it, why a seat went below the quota, and what a motion needed", () => {
  const approval = counted("approval", 3, 1, [12, [1]], [12, [2]], [3, [3]]);
  assert.match(
    explainContest(text, approval, []).join(" "),
    /Number of winners: 1\. A and B were tied, .* A lot, .* chose [AB]\./,
  );

  const stv = counted("scottish-stv", 4, 1, [6, [1]], [4, [2]], [3, [3]], [1, [4, 3]]);
  assert.match(explainContest(text, stv, []).join(" "), /Number of winners: 1\. .*Valid votes: 14\. The quota is 8/);
  assert.match(
    explainStage(text, stv, 2).join(" "),
    /C, who has the fewest votes \(4\), is excluded.* B and C were tied\. Their totals at stage 1 settled it\.$/,
  );
  assert.match(explainStage(text, stv, 3).join(" "), /Elected below the quota, .*: A\.$/);

  assert.match(
    explainContest(text, counted("motion", 3, 1, [7, [1]], [5, [2]]), []).join(" "),
    /needed 7 votes, and it had 7 \(58\.33%\)\.$/,
  );
  assert.match(
    explainContest(text, counted("motion", 3, 1, [5, [1]], [5, [2]]), []).join(" "),
    /needed 6 votes, and it had 5 /,
  );
});

test("no figure is rounded up to a tie, a quota or a majority", () => {
  assert.deepEqual([6.99996, 7, 7.99996].map(text.number), ["6.99996", "7", "7.99996"]);
  assert.deepEqual(
    [0.749999, 0.75, 0.57].map((share) => shareReached("en", share)),
    ["74.99%", "75%", "57%"],
  );
});

test("a share that meets its majority is not shown below it", () => {
  assert.equal(shareReached("en", 8 / 12, { numerator: 2n, denominator: 3n }), "66.67%");
});

test("the page reads the result of the largest contest", () => {
  const shape = { id: "", rule: "meek", options: 1000, seats: 1 } as const;
  const papers = generate(1000, (i) => ({ marks: [i + 1], weight: BigInt(1e6 + i) }));
  const outcome = RULES.meek({ ...shape, papers, absent: [], electorate: 0, seed: new Uint8Array(32) });
  const { length } = JSON.stringify(outcome);
  assert.ok(length > largestResult([]) && length < largestResult([shape]), String(length));
});

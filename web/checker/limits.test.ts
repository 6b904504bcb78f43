/** Counts with limits, against a search through every set of winners. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { at, generate } from "../protocol/lists.ts";
import type { Limit } from "../protocol/marks.ts";
import { seeded } from "../protocol/testing.ts";
import { RULES } from "./count.ts";
import type { Contest } from "./totals.ts";

const TAGS = ["young", "staff", "north"];

function randomContest(below: (bound: number) => number): Contest {
  const options = 2 + below(6);
  const seats = 1 + below(options);
  const limits = TAGS.map((tag): Limit => {
    const least = below(seats + 1);
    return least === 0 || below(2)
      ? { tag, least, most: Math.min(seats, Math.max(1, least) + below(2)) }
      : { tag, least };
  });
  const ranking = () => [...new Set(generate(1 + below(options), () => 1 + below(options)))];
  return {
    id: "",
    rule: at(["scottish-stv", "meek", "ers97", "approval"] as const, below(4)),
    options,
    seats,
    limits,
    candidates: generate(options, () => ({ name: "", tags: TAGS.filter(() => below(2)) })),
    papers: generate(below(20), () => ({ marks: ranking(), weight: BigInt(1 + below(3)) })),
    absent: below(3) ? [] : [1],
    electorate: 0,
    seed: new Uint8Array(32),
  };
}

/** Returns the largest sets that keep every `most`, and of them those that come closest to each `least` in turn. */
function bestSets({ options, seats, limits = [], candidates = [], absent }: Contest): number[][] {
  const holding = (set: number[], tag: string) => set.filter((c) => at(candidates, c - 1).tags?.includes(tag)).length;
  let sets = generate(2 ** options, (bits) => generate(options, (i) => i + 1).filter((c) => (bits >> (c - 1)) & 1))
    .filter((set) => set.length <= seats && !set.some((c) => absent.includes(c)))
    .filter((set) => limits.every(({ tag, most = seats }) => holding(set, tag) <= most));
  const merits = limits.map(({ tag, least = 0 }) => {
    return (set: number[]) => Math.min(least, holding(set, tag));
  });
  for (const merit of [(set: number[]) => set.length, ...merits]) {
    const best = Math.max(...sets.map(merit));
    sets = sets.filter((set) => merit(set) === best);
  }
  return sets;
}

test("the winners meet the limits as far as any set could", () => {
  const below = seeded("limits");
  for (let run = 0; run < 1500; run++) {
    const contest = randomContest(below);
    const { winners } = RULES[contest.rule](contest);
    assert.ok(bestSets(contest).map(String).includes(String(winners)), `run ${run}`);
  }
});

test("limits that every set meets change nothing", () => {
  const below = seeded("idle limits");
  for (let run = 0; run < 300; run++) {
    const contest = randomContest(below);
    const idle = RULES[contest.rule]({ ...contest, limits: [{ tag: "young", most: contest.seats }] });
    assert.deepEqual(idle.winners, RULES[contest.rule]({ ...contest, limits: undefined }).winners, `run ${run}`);
  }
});

// A search that neither prunes nor remembers does not end here for many minutes.
test("nine seats cover sixteen skills, of which each candidate has two", () => {
  const below = seeded("skills");
  const skills = generate(16, String);
  const pair = (first: number) => [first, (first + 1 + below(15)) % 16].map(String);
  const candidates = generate(60, (i) => ({ name: "", tags: pair(i % 16) }));
  const papers = generate(60, () => ({ marks: [...new Set(generate(8, () => 1 + below(60)))], weight: 1n }));
  const shape = { id: "", rule: "scottish-stv", options: 60, seats: 9, candidates } as const;
  const limits = skills.map((tag) => ({ tag, least: 1 }));
  const { winners } = RULES[shape.rule]({
    ...shape,
    limits,
    papers,
    absent: [],
    electorate: 0,
    seed: new Uint8Array(32),
  });
  assert.equal(new Set(winners.flatMap((each) => at(candidates, each - 1).tags)).size, 16);
});

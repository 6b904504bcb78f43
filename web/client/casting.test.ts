/** Measures how often the wait before a cast fails to hide which claim a ballot belongs to. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { at, generate } from "../protocol/lists.ts";
import { CROWDED_GAP_MS, drawGap, LONGEST_GAP_MS } from "./casting.ts";
import { chance } from "./nodes.ts";

const VOTERS = 50_000;

/** Each returns, for every cast in the order of time, the claim that it guesses. */
type Matching = (claims: readonly number[], casts: readonly number[], longestGap: number) => number[];

/** The record gives anyone the two orders. */
const byOrder: Matching = (_, casts) => casts.map((_, place) => place);

/**
 * Servers also see the times. Every pairing whose gaps are all possible is equally likely, so this weighs the claims
 * until each is expected to be used once (Sinkhorn's scaling), and picks the heaviest that a cast could belong to.
 */
const byTime: Matching = (claims, casts, longestGap) => {
  let [from, to] = [0, 0];
  const windows = casts.map((time) => {
    while (at(claims, from) < time - longestGap) from++;
    while ((claims[to] ?? Infinity) <= time) to++;
    return { from, to };
  });
  let weights = claims.map(() => 1);
  for (let round = 0; round < 200; round++) {
    let total = 0;
    const before = [0, ...weights.map((weight) => (total += weight))];
    const steps = new Float64Array(claims.length + 1);
    for (const { from, to } of windows) {
      const share = 1 / (at(before, to) - at(before, from));
      steps[from] = at(steps, from) + share;
      steps[to] = at(steps, to) - share;
    }
    let used = 0;
    weights = weights.map((_, claim) => 1 / (used += at(steps, claim)));
  }
  return windows.map(({ from, to }) => weights.indexOf(Math.max(...weights.slice(from, to)), from));
};

test("matching casts to claims succeeds no more often than the voter's guide says", (t) => {
  for (const [perSecond, mostByOrder, mostByTime, crowded] of [
    [1, 1 / 12, 1 / 9],
    [15, 1 / 150, 1 / 140],
    [100, 1 / 500, 1 / 500],
    [70, 1 / 150, 1 / 140, true], // Issuers call no smaller class crowded.
  ] as const) {
    // These voters are the easiest to match: none claims early, and the servers add no delay of their own.
    const claims = generate(VOTERS, () => (chance() * VOTERS * 1000) / perSecond).sort((a, b) => a - b);
    const casts = claims
      .map((time, voter) => ({ voter, time: time + drawGap(600, crowded) }))
      .sort((a, b) => a.time - b.time);
    const times = casts.map(({ time }) => time);
    const share = (match: Matching) =>
      match(claims, times, crowded ? CROWDED_GAP_MS : LONGEST_GAP_MS).filter(
        (claim, place) => claim === at(casts, place).voter,
      ).length / VOTERS;
    const [ordered, timed] = [share(byOrder), share(byTime)];
    t.diagnostic(
      `${perSecond} a second: ${(100 * ordered).toFixed(2)}% by order, ${(100 * timed).toFixed(2)}% by time`,
    );
    assert.ok(ordered < mostByOrder && timed < mostByTime);
    assert.ok(perSecond > 1 || timed > ordered, "the times help, or this is no test of them");
  }
});

test("the wait takes at most a quarter of the grace period", () => {
  const gaps = generate(1000, (i) => drawGap(8, i % 2 === 0));
  assert.ok(Math.min(...gaps) >= 0 && Math.max(...gaps) > 1900 && Math.max(...gaps) < 2000);
});

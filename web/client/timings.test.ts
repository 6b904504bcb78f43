import assert from "node:assert/strict";
import { test } from "node:test";
import { readVectors } from "../protocol/testing.ts";
import * as timings from "./timings.ts";

interface Timings {
  readonly milliseconds: Record<string, number>;
  readonly rests: readonly Record<"queued" | "rest", number>[];
  readonly hedges: readonly Record<"round_trip" | "usual" | "start" | "ready" | "claim", number>[];
}

test("the page keeps to the same timings as the Go client", () => {
  const { milliseconds, rests, hedges } = readVectors("timings") as Timings;
  const { startHedge, readyHedge, claimHedge, lineRest, ...constants } = timings;
  assert.deepEqual(constants, Object.fromEntries(Object.entries(milliseconds).map(([name, ms]) => [`${name}_MS`, ms])));
  for (const { queued, rest } of rests) assert.equal(lineRest(queued), rest);
  for (const { round_trip, usual, start, ready, claim } of hedges) {
    assert.equal(startHedge(round_trip), start);
    assert.deepEqual([readyHedge(round_trip), claimHedge(round_trip, usual)], [ready, claim]);
  }
});

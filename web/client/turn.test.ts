/** What a waiting page costs the fronts, and what two of them that lie can cost it. */
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { utf8 } from "../protocol/bytes.ts";
import { generate } from "../protocol/lists.ts";
import type { Board } from "./board.ts";
import { sleep } from "./nodes.ts";
import { demote, rank } from "./route.ts";
import { awaitTurn } from "./turn.ts";

const HOLD_MS = 8000;
const TICK_MS = 250;

/** Five fronts, which are asked in the order of their numbers, on a clock that only `pass` moves. */
function startFronts(t: TestContext, turnAt: (front: number) => string) {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  t.mock.method(performance, "now", () => Date.now());
  const life = new AbortController();
  const urls = generate(5, (i) => `${t.name}/${i}`);
  urls.forEach(demote);
  const asked: number[] = [];
  async function read(url: string, path: string, _limit: number, signal: AbortSignal) {
    const front = urls.indexOf(url);
    asked.push(front);
    if (turnAt(front) === "wait" && path.includes("waited")) await sleep(HOLD_MS, signal).finally(settle);
    return utf8(JSON.stringify({ turn: turnAt(front) }));
  }
  const nodes = () => ({ urls: new Map(urls.entries()), belief: 3 });
  const board = { read, nodes, fronted: true, election: { cards: { issuer: urls } } } as unknown as Board;
  const news = { known: () => 1, onNews: () => undefined };
  return {
    asked,
    preferred: () => urls.indexOf(urls.reduce((a, b) => (rank(b) < rank(a) ? b : a))),
    ask: () => awaitTurn(board, news, { since: 0, onQueued: () => undefined }, life.signal),
    async pass(milliseconds: number) {
      for (let left = milliseconds; left > 0; left -= TICK_MS) {
        await settle();
        t.mock.timers.tick(TICK_MS);
      }
      await settle();
      return "still waiting";
    },
  };
}

test("in an outage every round goes to the same three fronts", async (t) => {
  const fronts = startFronts(t, () => "shut");
  assert.deepEqual([await fronts.ask(), await fronts.ask()], [false, false]);
  assert.deepEqual(fronts.asked, [0, 1, 2, 0, 1, 2]);
});

test("two fronts that say shut cost no time, and get no claim", async (t) => {
  const fronts = startFronts(t, (front) => (front < 2 ? "shut" : "go"));
  assert.equal(await fronts.ask(), true);
  assert.equal(fronts.preferred(), 2);
});

test("two fronts that say wait cost 9 s", async (t) => {
  const fronts = startFronts(t, (front) => (front < 2 ? "wait" : "go"));
  assert.equal(await Promise.race([fronts.ask(), fronts.pass(9000)]), true);
});

// A browser ends the requests that lost a race only in a later task, and the claim does not wait for that.
test("the claim goes to the line that called", async (t) => {
  const fronts = startFronts(t, (front) => (front < 2 ? "wait" : "go"));
  assert.equal(await Promise.race([fronts.ask().then(fronts.preferred), fronts.pass(9000)]), 2);
});

test("a queued page keeps to three fronts, seldom asks, and is back within a minute", async (t) => {
  let open = false;
  const fronts = startFronts(t, (front) => (open && front === 2 ? "go" : "wait"));
  const turn = fronts.ask();
  await fronts.pass(600_000);
  assert.deepEqual(new Set(fronts.asked), new Set([0, 1, 2]));
  assert.ok(fronts.asked.length <= 35, `${fronts.asked.length} requests in ten minutes`);
  open = true;
  assert.equal(await Promise.race([turn, fronts.pass(60_000)]), true);
});

/** Gives the board page's parsers changed copies of what replicas answer. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { count } from "../checker/count.ts";
import type { Board } from "../client/board.ts";
import { equalBytes, utf8 } from "../protocol/bytes.ts";
import { generate } from "../protocol/lists.ts";
import { orderOfElection, resultDigest } from "../protocol/result.ts";
import { mutations } from "../protocol/testing.ts";
import { readPieces, type Pieces } from "./pieces.ts";
import { readStatus, type Status } from "./status.ts";

const result = count({
  shapes: ['a"{', "b}\\", "é"].map((id) => ({ id, rule: "ers97", options: 4, seats: 2 })),
  boxes: [
    { classes: [0], weight: 1, contests: [0, 1, 2], papers: [1, 2, 2, 3, 2, 1, 4].map((c) => [[c], [5 - c], [c]]) },
  ],
  turnout: [{ members: 9, claims: 7, ballots: 7 }],
  withdrawn: [[], [], []],
  seed: new Uint8Array(32),
});
const text = utf8(JSON.stringify(result));

const whole = ({ result, unabridged }: Pieces) => ({
  ...result,
  contests: result.contests.map((contest, i) => unabridged.get(i)?.() ?? contest),
});

test("a result is read the same in any parts, and with any room", () => {
  for (const [size, room, abridged] of [
    [1, 0, 3],
    [7, text.length / 2, 2],
    [text.length, Infinity, 0],
  ] as const) {
    const read = readPieces(
      generate(Math.ceil(text.length / size), (i) => text.subarray(i * size, (i + 1) * size)),
      room,
    );
    assert.deepEqual([read.digest, whole(read), read.unabridged.size], [resultDigest(result), result, abridged]);
    assert.deepEqual(read.result.contests.map(orderOfElection), result.contests.map(orderOfElection));
  }
});

test("fuzz: a changed result is refused, has another digest, or has the same value", () => {
  const signed = resultDigest(result);
  for (const [bytes] of mutations([text], 2000)) {
    let read: Pieces;
    try {
      read = readPieces([bytes], 1000);
    } catch {
      continue; // The page takes any error here as a refusal.
    }
    if (equalBytes(read.digest, signed)) assert.deepEqual(whole(read), result);
  }
});

const status = JSON.stringify({
  joined: true,
  leader: 1,
  phase: "mixing",
  size: 9,
  members: 1,
  claims: 1,
  ballots: 1,
  on_paper: 1,
  deadline: 1,
  closed_at: 2,
  turnout: [{ time: 1, ballots: 1 }],
  outage: ["issuers"],
  issuers: [{ up: true }],
  waiting_for: [{ party: "mixer:1" }],
  mixers: [{ up: true, stage: "shuffling", rejected: ["a proof"], progress: 0.5 }],
} satisfies Status);

/** Returns copies of a JSON text, in each of which one field has a value of another type. */
function retyped(json: string): Uint8Array[] {
  const others: unknown[] = [null, 1.5, "x", [], [null], {}, { valueOf: 0, toString: 0 }];
  return [...json.matchAll(/"(\w+)":/g)].flatMap(([, field]) =>
    others.map((other) =>
      utf8(JSON.stringify(JSON.parse(json), (key, value: unknown) => (key === field ? other : value))),
    ),
  );
}

test("fuzz: a changed status is refused, or holds only what the page can draw", async () => {
  const { signal } = new AbortController();
  async function check(bytes: Uint8Array) {
    const get = (_path: string, _limit: number, read: (body: Uint8Array) => Status) =>
      Promise.resolve(bytes).then(read);
    const read = await readStatus({ get } as unknown as Board, signal).catch(() => undefined);
    for (const { stage, rejected = [], progress = 0 } of read?.mixers ?? []) {
      assert.ok(
        typeof stage === "string" && Array.isArray(rejected) && typeof progress === "number",
        JSON.stringify(read),
      );
    }
    for (const point of read?.turnout ?? []) assert.ok(Number.isFinite(point.time + point.ballots));
    return read;
  }
  assert.ok(await check(utf8(status)));
  for (const bytes of retyped(status)) await check(bytes);
  for (const [bytes] of mutations([utf8(status)], 500)) await check(bytes);
});

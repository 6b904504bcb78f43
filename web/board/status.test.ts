import assert from "node:assert/strict";
import { test } from "node:test";
import type { Board } from "../client/board.ts";
import { NoAnswer } from "../client/nodes.ts";
import { LAST_CALL_MS } from "../client/timings.ts";
import { ranOver, readStatus, type Status } from "./status.ts";

test("the board's usual wait before the last call is not called an outage", () => {
  const deadline = 1000;
  const usual = deadline + LAST_CALL_MS / 1000 + 2;
  assert.ok(!ranOver(deadline, usual));
  assert.ok(ranOver(deadline, usual + 20));
});

test("a replica that was cut off during the count is heard only after the others", async () => {
  const counting = {
    joined: true,
    leader: 0,
    phase: "mixing",
    size: 9,
    members: 1,
    claims: 1,
    ballots: 1,
    deadline: 1,
    mixers: [],
  };
  const finished = { ...counting, leader: 2, phase: "final" };
  const boardOf = (...answers: object[]) =>
    ({
      get(_path: string, _limit: number, read: (body: Uint8Array) => Status) {
        for (const answer of answers) {
          try {
            return Promise.resolve(read(new TextEncoder().encode(JSON.stringify(answer))));
          } catch (error) {
            assert.ok(error instanceof NoAnswer);
          }
        }
        return Promise.reject(new NoAnswer("no replica answers"));
      },
    }) as unknown as Board;
  const { signal } = new AbortController();
  assert.equal((await readStatus(boardOf(counting, finished), signal)).phase, "final");
  assert.equal((await readStatus(boardOf(counting), signal)).phase, "mixing");
});

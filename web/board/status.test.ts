import assert from "node:assert/strict";
import { test } from "node:test";
import { LAST_CALL_MS } from "../client/nodes.ts";
import { ranOver } from "./status.ts";

test("the board's usual wait before the last call is not called an outage", () => {
  const [deadline, grace] = [1000, 300];
  const usual = deadline + LAST_CALL_MS / 1000 + 2;
  assert.ok(!ranOver(deadline, grace, { lastCall: usual, closed: usual + grace }));
  assert.ok(ranOver(deadline, grace, { lastCall: usual + 20, closed: 0 }));
  assert.ok(ranOver(deadline, grace, { lastCall: usual, closed: usual + grace + 20 }));
});

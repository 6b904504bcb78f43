import assert from "node:assert/strict";
import { test } from "node:test";
import { Batch } from "./batch.ts";
import { checkRecord } from "./check.ts";
import { folderSource } from "./folder.ts";
import { run, writeFolder } from "./testing.ts";

test("one wrong shuffle that is logged a thousand times is checked once, and rejected each time", async (t) => {
  const folder = writeFolder(t, new Map());
  const made = await run("go", "test", "./audit", "-count=1", "-run=LoggedAThousandTimes", `-repeats-to=${folder}`);
  assert.equal(made.status, 0, made.stdout + made.stderr);
  const failures = t.mock.method(Batch.prototype, "failures");
  const { verdict, rejected } = await checkRecord([folderSource(folder)], { allowInsecure: true });
  assert.deepEqual([verdict, rejected.length], ["verified", 999]);
  const proofs = failures.mock.calls.flatMap((call) => call.arguments[0]);
  assert.ok(proofs.length < 20, `${proofs.length} proofs were checked`);
});

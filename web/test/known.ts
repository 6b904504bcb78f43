import assert from "node:assert/strict";
import { test } from "node:test";

/**
 * Declares a test that is expected to fail, because the bug that the journal's file describes is still open.
 * The body must fail with the symptom, so the mark cannot outlive the bug, and no other failure can pass for it.
 */
export function knownBug(name: string, journal: string, symptom: RegExp, body: () => Promise<void>): void {
  void test(`${name} (expected to fail: see ${journal})`, async () => {
    await assert.rejects(body, symptom, `if the bug in ${journal} is fixed, remove this mark and its known issue`);
  });
}

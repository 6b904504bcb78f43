import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import type { Page } from "playwright-core";
import { press } from "./browser.ts";
import { PROGRAM } from "./cluster.ts";

export const LINK = /http:\S+#e=\S+/;

/** Starts `hustings demo --open`. */
export function startDemo() {
  const child = spawn(PROGRAM, ["demo", "--open"], { stdio: ["pipe", "pipe", "ignore"] });
  const lines = createInterface(child.stdout)[Symbol.asyncIterator]();
  return {
    child,
    exited: once(child, "exit"),
    /** Reads on until the demo prints a match. */
    async printed(pattern: RegExp): Promise<string> {
      for (let line = await lines.next(); !line.done; line = await lines.next()) {
        const found = pattern.exec(line.value);
        if (found) return found[0];
      }
      assert.fail(`the demo printed nothing like ${String(pattern)}`);
    },
  };
}

/** Marks the demo's ballot, up to the review. */
export async function markDemo(page: Page): Promise<void> {
  await press(page, "start");
  await page.getByRole("button", { name: "Chandlers", exact: true }).click();
  await page.getByRole("radio", { name: "For" }).check();
}

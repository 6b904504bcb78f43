import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import type { Page } from "playwright-core";
import { press } from "./browser.ts";
import { PROGRAM } from "./cluster.ts";
import { until } from "./engines.ts";

/** Starts `hustings demo --open`. */
export function startDemo(...flags: string[]) {
  const child = spawn(PROGRAM, ["demo", "--open", ...flags], { stdio: ["pipe", "pipe", "inherit"] });
  const lines: string[] = [];
  createInterface(child.stdout).on("line", (line) => lines.push(line));
  /** Waits for a match that no earlier call has taken. */
  async function printed(pattern: RegExp): Promise<string> {
    await until(`the demo to print ${String(pattern)}`, () =>
      Promise.resolve(lines.some((line) => pattern.test(line))),
    );
    const [line = ""] = lines.splice(
      lines.findIndex((each) => pattern.test(each)),
      1,
    );
    return pattern.exec(line)?.[0] ?? assert.fail(line);
  }
  /** Returns the link of one more member, in an office's first election. */
  const link = (office: string, serial = 1) => printed(RegExp(`http:\\S+/${office}-${serial}-\\S+#e=\\S+`));
  return { child, exited: once(child, "exit"), printed, link };
}

/** Marks the ballot of the demo's first election, up to the review. */
export async function markDemo(page: Page): Promise<void> {
  await press(page, "start");
  await page.getByRole("button", { name: "Chandlers", exact: true }).click();
  await page.getByRole("radio", { name: "For" }).check();
}

/** The officer's page, as its command serves it. */
import { spawn } from "node:child_process";
import { once } from "node:events";
import type { Page } from "playwright-core";
import { PROGRAM } from "./cluster.ts";

/** Runs the command in a folder, and returns the address that it prints. */
export async function serveOfficerPage(cwd: string) {
  const child = spawn(PROGRAM, ["officer", "page"], { cwd });
  process.once("exit", () => child.kill());
  return { url: String(await once(child.stdout, "data")).trim(), stop: () => child.kill() };
}

export const click = (page: Page, name: string) => page.getByRole("button", { name, exact: true }).click();

export async function save(page: Page): Promise<void> {
  await click(page, "Save");
  await page.getByText("Saved.", { exact: true }).waitFor();
}

/** Real Chromium, and what a member does in it. */
import assert from "node:assert/strict";
import { existsSync, readFileSync } from "node:fs";
import { delimiter, join } from "node:path";
import { chromium, type Browser, type BrowserContextOptions, type Page, type Route } from "playwright-core";
import { en } from "../locale/en.ts";
import type { Key } from "../ui/text.tsx";

/** Nothing here waits this long unless it is broken, even on two busy cores. */
const PATIENCE_MS = 90_000;

export const PHONE = { width: 375, height: 740 };

export function launch(): Promise<Browser> {
  const onPath = (process.env.PATH ?? "").split(delimiter).map((dir) => join(dir, "chromium"));
  const executablePath = process.env.CHROMIUM ?? onPath.find(existsSync);
  assert.ok(executablePath, "the browser tests need chromium on PATH, or its path in CHROMIUM");
  return chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
}

/** Returns a browser profile of its own. An uncaught error or a breach of the content policy in it fails the run. */
export async function device(browser: Browser, options: BrowserContextOptions = {}) {
  const context = await browser.newContext({ locale: "en-GB", viewport: PHONE, ...options });
  context.setDefaultTimeout(PATIENCE_MS);
  context.on("weberror", (error) => assert.fail(error.error()));
  context.on("console", (message) => assert.doesNotMatch(message.text(), /Content Security Policy|Trusted/));
  // tsx wraps named functions in this helper, also those that a test sends to the page.
  await context.addInitScript("globalThis.__name = (value) => value");
  return Object.assign(context, {
    async open(url: string): Promise<Page> {
      const page = await context.newPage();
      await page.goto(url);
      return page;
    },
  });
}

export const press = (page: Page, key: Key) => page.getByRole("button", { name: en[key], exact: true }).click();
export const unfold = (page: Page, key: Key) => page.locator("summary", { hasText: en[key] }).click();
export const heading = (page: Page, name: string) => page.getByRole("heading", { level: 1, name }).waitFor();
export const shows = (page: Page, key: Key) => page.getByText(en[key].replace(/\{.*/, "")).first().waitFor();
export const fact = (page: Page, key: Key) => page.locator(`main dt:text-is("${en[key]}") + dd`).first().innerText();

export async function downloaded(page: Page, key: Key): Promise<{ path: string; text: string }> {
  const [download] = await Promise.all([page.waitForEvent("download"), press(page, key)]);
  const path = await download.path();
  return { path, text: readFileSync(path, "utf8") };
}

/** Answers a request in a node's place. */
export function answer(route: Route, body: Uint8Array | string | object, status = 200): Promise<void> {
  const bytes = body instanceof Uint8Array || typeof body === "string" ? body : JSON.stringify(body);
  return route.fulfill({ status, body: Buffer.from(bytes), headers: { "Access-Control-Allow-Origin": "*" } });
}

/** A vote in the test cluster's election, by name. */
export interface Vote {
  readonly board: readonly string[];
  readonly audit: readonly string[];
  readonly ferry: string;
}

export const USUAL: Vote = { board: ["Saltmarsh Pilots", "North Quay Chandlers"], audit: ["Ice Plant"], ferry: "For" };

/** Marks each contest, and opens the review. */
export async function mark(page: Page, { board, audit, ferry }: Vote = USUAL): Promise<void> {
  for (const name of board) await page.getByRole("button", { name, exact: true }).click();
  await press(page, "next");
  for (const name of audit) await page.getByRole("checkbox", { name }).check();
  await press(page, "next");
  if (ferry) await page.getByRole("radio", { name: ferry }).check();
  await press(page, "toReview");
}

export async function cast(page: Page): Promise<void> {
  await press(page, "cast");
  await heading(page, en.savedTitle);
}

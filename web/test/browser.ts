/** Real Chromium, and what a member does in it. */
import assert from "node:assert/strict";
import { existsSync, readFileSync } from "node:fs";
import { delimiter, join } from "node:path";
import { chromium, type Browser, type BrowserContextOptions, type Page, type Route } from "playwright-core";
import { en } from "../locale/all.ts";
import type { Key } from "../ui/text.tsx";

/** Nothing here waits this long unless it is broken, even on two busy cores. */
export const PATIENCE_MS = Number(process.env.PATIENCE_MS ?? 90_000);

export const PHONE = { width: 375, height: 740 };

/** Returns the path of a program that is on PATH, or that an environment variable names. */
export function program(name: string, variable: string): string {
  const onPath = (process.env.PATH ?? "").split(delimiter).map((dir) => join(dir, name));
  const path = process.env[variable] ?? onPath.find(existsSync);
  return path ?? assert.fail(`the browser tests need ${name} on PATH, or its path in ${variable}`);
}

/** Runs in a page. */
function keepMoving(): void {
  setInterval(() => dispatchEvent(new Event("pointermove")), 5000);
}

/** Starts Chromium, which can reach nothing but this machine. */
export const launch = (...flags: string[]): Promise<Browser> => chromium.launch(launchOptions(...flags));

/** Starts one that keeps a page which is left, for Back, as members' browsers do. Playwright otherwise turns that off. */
export const launchKeepingPages = () =>
  chromium.launch({ ...launchOptions(), ignoreDefaultArgs: ["--disable-back-forward-cache"] });

export function launchOptions(...flags: string[]) {
  const offline = ["--disable-background-networking", "--no-proxy-server"];
  const noNames = "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1";
  const args = ["--disable-gpu", "--disable-quic", ...offline, noNames, ...flags];
  return { executablePath: program("chromium", "CHROMIUM"), args };
}

/**
 * Returns a browser profile of its own. An uncaught error or a breach of the content policy in it fails the run. Its
 * reader keeps moving the pointer, so that no slow test meets the lock of a shared device, unless they are `still`.
 */
export async function device(
  browser: Browser,
  { still, ...options }: BrowserContextOptions & { still?: boolean } = {},
) {
  const context = await browser.newContext({ locale: "en-GB", viewport: PHONE, ...options });
  context.setDefaultTimeout(PATIENCE_MS);
  context.on("weberror", (error) => assert.fail(error.error()));
  context.on("console", (message) => assert.doesNotMatch(message.text(), /Content Security Policy|Trusted/));
  // tsx wraps named functions in this helper, also those that a test sends to the page.
  await context.addInitScript("globalThis.__name = (value) => value");
  if (!still) await context.addInitScript(keepMoving);
  return Object.assign(context, {
    async open(url: string): Promise<Page> {
      const page = await context.newPage();
      await page.goto(url);
      return page;
    },
  });
}

export const press = (page: Page, key: Key) => page.getByRole("button", { name: en[key], exact: true }).click();
export const unfold = (page: Page, key: Key) => page.locator(`summary:text-is("${en[key]}")`).click();
export const heading = (page: Page, name: string) => page.getByRole("heading", { level: 1, name }).waitFor();
/** Capitals count, or "Keep this page open for your receipt" would pass for "Your receipt". */
export function shows(page: Page, key: Key): Promise<void> {
  const words = RegExp(en[key].replace(/ ?\{.*/, "").replace(/[.?()]/g, "\\$&"));
  return page.getByText(words).filter({ visible: true }).first().waitFor();
}
/** Returns the value under a label, without any note below it. It may be folded away. */
export const fact = (page: Page, key: Key) =>
  page
    .locator(`main dt:text-is("${en[key]}") + dd`)
    .first()
    .evaluate((value) => value.firstChild?.textContent ?? "");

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

/** Stops a page's clock at a time, in seconds. Its host then gives no time, which would put the clock right again. */
export async function setTime(page: Page, time: number): Promise<void> {
  await page.clock.setFixedTime(1000 * time);
  await page.addInitScript(() => {
    const get = Reflect.get(Headers.prototype, "get");
    Headers.prototype.get = function (name) {
      return name === "Date" ? null : get.call(this, name);
    };
  });
}

/** Runs in a page, whose timers of one length then never end. A busy machine cannot make the test miss such a moment. */
export function holdTimers(length: number): void {
  const wait = window.setTimeout.bind(window);
  Object.assign(window, { setTimeout: (then: () => void, ms: number) => (ms === length ? 0 : wait(then, ms)) });
}

/** Lets the requests to a path reach their nodes, and resolves once the first reply is lost. */
export function loseReplies(page: Page, path: string): Promise<void> {
  return new Promise((resolve, reject) => {
    setTimeout(() => reject(new Error(`no reply from ${path}`)), PATIENCE_MS).unref();
    void page.route(`**${path}*`, (route) =>
      route
        .fetch()
        .then(() => route.abort())
        .then(resolve, () => undefined),
    );
  });
}

/** A vote in the test cluster's election, by name. */
export interface Vote {
  readonly board: readonly string[];
  readonly audit: readonly string[];
  readonly ferry: string;
}

export const USUAL: Vote = { board: ["Saltmarsh Pilots", "North Quay Chandlers"], audit: ["Ice Plant"], ferry: "For" };

export const FIRST_CONTEST = "Election to the board";

/** Goes from the start of a visit to the first contest. */
export async function start(page: Page): Promise<void> {
  await press(page, "start");
  await heading(page, FIRST_CONTEST);
}

/** Has the page ask the board again, as it does when the member comes back to it. */
export const comeBack = (page: Page) => page.evaluate(() => dispatchEvent(new Event("focus")));

/** Marks each contest from the start of a visit, and opens the review. */
export async function mark(page: Page, vote: Vote = USUAL): Promise<void> {
  await start(page);
  await markFromFirst(page, vote);
}

export async function markFromFirst(page: Page, { board, audit, ferry }: Vote = USUAL): Promise<void> {
  for (const name of board) await page.getByRole("button", { name, exact: true }).click();
  await press(page, "next");
  for (const name of audit) await page.getByRole("checkbox", { name }).check();
  await press(page, "next");
  if (ferry) await page.getByRole("radio", { name: ferry }).check();
  await press(page, "toReview");
}

/** Claims from the review of a poll that closes by hand, and returns the recovery code. */
export async function reserve(page: Page): Promise<string> {
  await unfold(page, "reserveTitle");
  await press(page, "reserveDo");
  const code = await fact(page, "recoveryCode");
  await press(page, "earlyClaimWritten");
  await page.getByLabel(en.earlyClaimType).fill(code);
  await page.keyboard.press("Enter");
  return code;
}

export async function typeCodes(page: Page, { codes }: { codes: readonly string[] }): Promise<void> {
  await page.getByLabel("Voting code 1").fill(codes.join(" "));
  await press(page, "continue");
}

/** Puts a page's clock forward, with no input meanwhile. */
export const passTime = (page: Page, seconds: number) =>
  page.evaluate((seconds) => {
    const now = Date.now.bind(Date);
    Date.now = () => now() + 1000 * seconds;
  }, seconds);

/** Tells a page that it was hidden for some time, and lets it draw what follows from that. */
export async function lookAway(page: Page, seconds = 12): Promise<void> {
  async function see(value: string) {
    Object.defineProperty(document, "visibilityState", { value, configurable: true });
    document.dispatchEvent(new Event("visibilitychange"));
    await new Promise(requestAnimationFrame);
  }
  await page.evaluate(see, "hidden");
  await passTime(page, seconds);
  await page.evaluate(see, "visible");
}

/** Asks a receipt for its check code. */
export async function checkCodeOf(page: Page): Promise<string> {
  await press(page, "checkCodeShow");
  return fact(page, "checkCode");
}

/** Gives a check code to the page that a check link has opened. */
export const giveCheckCode = (page: Page, code: string) => page.getByLabel(en.checkCode, { exact: true }).fill(code);

export async function cast(page: Page): Promise<void> {
  await press(page, "cast");
  await heading(page, en.savedTitle);
}

/** A ballot that stalls, and may be stopped by a change (journal/recalled-ballot.md), in Chromium on real nodes. */
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Page } from "playwright-core";
import { en } from "../locale/en.ts";
import { answer, device, fact, loseReplies, mark, press, shows, unfold } from "./browser.ts";
import { knownBug } from "./known.ts";
import { startVenue } from "./venue.ts";

// A short grace period shortens the wait before each cast. The poll never closes here.
const { cluster, browser } = await startVenue(["-grace", "15"]);
await cluster.next();

const ENTRIES = /\/entries\?/;

let entries = 1;
async function correct() {
  await cluster.change("correct", "ferry", "--text", `That the Federation sell ferry ${++entries}.`);
  await cluster.spread(entries);
}

/** Takes a new member to the review, with the usual marks. */
async function arrive(t?: TestContext) {
  const [context, { link }] = [await device(browser), cluster.member()];
  t?.after(() => context.close());
  const page = await context.open(link);
  await mark(page);
  return { context, page, visit: () => context.open(link) };
}

/** Casts, and closes the tab once the reply is lost. */
async function castUnheard(page: Page) {
  const lost = loseReplies(page, "/ballot");
  await press(page, "cast");
  await lost;
  await page.close();
}

/** Casts into a network that lets no ballot and then no news through. What it returns lets ballots through again. */
async function castCutOff(page: Page) {
  await page.route("**/ballot", (route) => route.abort());
  await Promise.all([page.waitForRequest("**/ballot"), press(page, "cast")]);
  await page.route(ENTRIES, (route) => route.abort());
  return () => page.unroute("**/ballot");
}

async function reviewAgain(page: Page, ferry = "For") {
  for (const key of ["changedRead", "continue"] as const) await press(page, key);
  await page.getByRole("radio", { name: ferry }).check();
  await press(page, "toReview");
  await shows(page, "recalled");
  return page;
}

async function assertSaved(page: Page, key: "savedText" | "earlierText" | "otherText" | "olderText") {
  await shows(page, "yourReceipt");
  assert.ok((await page.locator("main").innerText()).includes(en[key]), `the page should say: ${en[key]}`);
}

test("every later visit says that a second Cast with other marks does not count", async (t) => {
  const { page, visit } = await arrive(t);
  await castUnheard(page);
  await correct();
  await castUnheard(await reviewAgain(await visit(), "Against"));
  await assertSaved(await visit(), "otherText");
  await assertSaved(await visit(), "otherText");
});

test("asking the board says that marks which were made after a recall do not count", async (t) => {
  const { page, visit } = await arrive(t);
  await castUnheard(page);
  await correct();
  const second = await reviewAgain(await visit(), "Against");
  const third = await visit();
  await shows(third, "recalledText");
  await second.close();
  await press(third, "changedRead");
  await unfold(third, "elsewhereTitle");
  await press(third, "elsewhereDo");
  await assertSaved(third, "otherText");
});

test("the same marks are not called others after two recalls", async (t) => {
  const { page, visit } = await arrive(t);
  await castUnheard(page);
  await correct();
  await castUnheard(await reviewAgain(await visit()));
  await correct();
  const last = await reviewAgain(await visit());
  await press(last, "cast");
  await assertSaved(last, "earlierText");
});

test("a member who reaches only two replicas gets a stalled ballot sent, hears of a change, and can cast again", async (t) => {
  const { context, page } = await arrive(t);
  for (const url of cluster.urls("board").slice(2)) await context.route(`${url}/**`, (route) => route.abort());
  let tries = 0;
  await page.route("**/ballot", (route) => (tries++, route.abort()));
  await Promise.all([page.waitForRequest(() => tries > 3), press(page, "cast")]);
  await correct();
  await press(page, "changedRead");
  await page.unroute("**/ballot");
  await press(page, "cast");
  await assertSaved(page, "savedText");
});

test("a try that is repeated while another intake node is silent also looks for changes", async (t) => {
  const { page } = await arrive(t);
  // The page learns nothing of the correction until its ballot has left.
  let tries = 0;
  await page.route(ENTRIES, (route) => (tries > 0 ? route.continue() : answer(route, [])));
  await correct();
  await page.route("**/ballot", (route) => (++tries > 3 ? route.continue() : tries > 1 ? route.abort() : undefined));
  await press(page, "cast");
  await page.getByText(en.recalledText).or(page.getByText(en.yourReceipt)).first().waitFor();
  assert.ok(tries <= 3, "the old ballot was sent again");
});

test("a window stops sending once another has recalled its ballot", async (t) => {
  const { page, visit } = await arrive(t);
  const reconnect = await castCutOff(page);
  await correct();
  const second = await reviewAgain(await visit(), "Against");
  const fingerprint = await fact(second, "ballotFingerprint");
  await shows(page, "recalled");
  await reconnect();
  await page.goto("about:blank");
  await press(second, "cast");
  await assertSaved(second, "savedText");
  assert.equal(await fact(second, "ballotFingerprint"), fingerprint);
});

test("a window that missed the recall and saves its ballot says that later choices do not count", async (t) => {
  const { page, visit } = await arrive(t);
  await page.evaluate(() => {
    for (const type of ["storage", "focus"]) addEventListener(type, (event) => event.stopImmediatePropagation(), true);
  });
  const reconnect = await castCutOff(page);
  await correct();
  const second = await reviewAgain(await visit(), "Against");
  await reconnect();
  await assertSaved(page, "olderText");
  await assertSaved(second, "otherText");
});

test("a member who can no longer reach any replica still gets their ballot sent", async (t) => {
  const { page } = await arrive(t);
  const reconnect = await castCutOff(page);
  await page.waitForEvent("requestfailed", (request) => ENTRIES.test(request.url()));
  await reconnect();
  await assertSaved(page, "savedText");
});

knownBug("a page that cannot hear of a change does not cast", "journal/recalled-ballot.md", /was cast/, async () => {
  const { page } = await arrive();
  const reconnect = await castCutOff(page);
  await correct();
  await reconnect();
  await page.getByText(en.recalledText).or(page.getByText(en.yourReceipt)).first().waitFor();
  assert.equal(await page.getByText(en.savedText).count(), 0, "the old ballot was cast");
});

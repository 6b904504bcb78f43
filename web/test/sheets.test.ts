/** A member of one of many constituencies, whose page loads only their own contests (journal/voting/class-sheets.md). */
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { en } from "../locale/en.ts";
import { cast, checkCodeOf, device, giveCheckCode, press, start, typeCodes, USUAL } from "./browser.ts";
import { startVenue } from "./venue.ts";

const COUNT = Number(process.env.CONSTITUENCIES ?? 40);
const { cluster, browser } = await startVenue(["-constituencies", String(COUNT)]);
await cluster.next();

const OWN = `c${COUNT}-council`;

/** Marks the three contests that are open to all and then the constituency's own, and opens the review. */
async function markAll(page: Page, name: string) {
  await start(page);
  for (const name of USUAL.board) await page.getByRole("button", { name, exact: true }).click();
  await press(page, "next");
  await page.getByRole("checkbox", { name: "Ice Plant" }).check();
  await press(page, "next");
  await page.getByRole("radio", { name: "For" }).check();
  await press(page, "next");
  await page.getByLabel(name).check();
  await press(page, "toReview");
}

test("a member loads only their own sheet, is not held up by another's withdrawal, and checks their vote", async (t) => {
  const context = await device(browser);
  const loaded: (readonly [string, number])[] = [];
  context.on("requestfinished", (request) => {
    const path = new URL(request.url()).pathname.replace(/\/[\da-f]{64}/, "");
    void request.sizes().then(({ responseBodySize }) => loaded.push([path, responseBodySize]));
  });
  const page = await context.open(cluster.member().link);
  await markAll(page, "Candidate 2");
  await cluster.change("withdraw", "c1-council", "1");
  await cast(page);
  const code = await checkCodeOf(page);
  t.diagnostic(loaded.join("; "));
  const files = loaded.map(([path]) => path).filter((path) => /^\/(sheet|keys|file|manifest)/.test(path));
  assert.deepEqual([...new Set(files)], [`/sheet/${COUNT - 1}`]);

  const other = await device(browser);
  const checking = await other.open(`${cluster.page}&s=${30 * COUNT}&k=${COUNT - 1}`);
  await giveCheckCode(checking, code);
  await checking.getByText("Candidate 2").waitFor();
  await Promise.all([context.close(), other.close()]);
});

test("a member who types their codes is shown a withdrawal from their own contest before the cast", async () => {
  const context = await device(browser);
  const page = await context.open(cluster.url("issuer:2"));
  await typeCodes(page, cluster.member());
  await markAll(page, "Candidate 2");
  await cluster.change("withdraw", OWN, "3");
  await press(page, "cast");
  await page.getByRole("alertdialog").getByText("Candidate 3").waitFor();
  await page.getByRole("button", { name: en.changedRead }).click();
  await cast(page);
  await context.close();
});

test("a member whose front has no news for their class gets it elsewhere, before they mark", async () => {
  await cluster.change("correct", OWN, "2", "--name", "Candidate Two");
  const context = await device(browser);
  await context.route(/\/start\?.*class=/, (route) => route.abort());
  const page = await context.open(cluster.member().link);
  await markAll(page, "Candidate Two");
  await cast(page);
  await context.close();
});

test("the board page has every contest, and the command line votes from a sheet", async () => {
  await cluster.vote(cluster.member().codes, `${OWN}=1`, "ferry=for", "board=1", "audit=1");
  const context = await device(browser);
  const page = await context.open(`${cluster.url("board:1")}/board`);
  await page.getByText("Candidate 1").first().waitFor();
  await context.close();
});

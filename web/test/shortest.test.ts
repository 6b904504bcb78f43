/** How much a member reads between the link in their one letter and their receipt, on a ballot of two contests. */
import assert from "node:assert/strict";
import { after, test } from "node:test";
import type { Page } from "playwright-core";
import { en } from "../locale/en.ts";
import { generate } from "../protocol/lists.ts";
import { device, heading, launch, press, shows } from "./browser.ts";
import { day, startClub } from "./club.ts";
import { inspect } from "./inspect.ts";

const ELECTION = `version = 5
title = "Harbour Club"
opens = "${day(0)}"
closes = "${day(3)}"
closes_by_hand = true
grace = "20s"

[[contest]]
id = "board"
rule = "scottish-stv"
title = "Board of directors"
seats = 2
shuffle = true
candidate = [{ name = "Ann Alder" }, { name = "Bo Birch" }, { name = "Cy Cedar" }, { name = "Di Damson" }]

[[contest]]
id = "merger"
rule = "motion"
title = "The merger"
`;

const members = `id,name\n${generate(6, (i) => `m${i + 1},Member ${i + 1}\n`).join("")}`;
const [club, browser] = await Promise.all([startClub({ "election.toml": ELECTION, "members.csv": members }), launch()]);
after(() => Promise.all([browser.close(), club.stop()]));

const mainOf = (page: Page) => page.locator("main").innerText();
const wordsIn = (text: string) => text.split(/\s+/).filter((word) => /[\p{L}\d]/u.test(word)).length;

/** Votes, and returns the text of each screen by its heading, as it stood when it was longest. */
async function vote(page: Page, start: "start" | "startOwn") {
  const screens = new Map<string, string>();
  async function read() {
    const [title, text] = await page.evaluate(() =>
      ["h1", "main"].map((part) => document.querySelector<HTMLElement>(part)?.innerText),
    );
    if (title && text && wordsIn(text) > wordsIn(screens.get(title) ?? "")) screens.set(title, text);
  }
  await shows(page, start);
  await read();
  await press(page, start);
  for (const name of ["Ann Alder", "Bo Birch"]) await page.getByRole("button", { name, exact: true }).click();
  await read();
  if (await page.getByRole("button", { name: en.next, exact: true }).isVisible()) await press(page, "next");
  await page.getByRole("radio", { name: "For" }).check();
  await read();
  await press(page, "toReview");
  await shows(page, "cast");
  await read();
  await press(page, "cast");
  while (!screens.has(en.savedTitle)) await read().then(() => page.waitForTimeout(200));
  return [...screens.values()];
}

for (const [member, start] of [
  ["m1", "startOwn"],
  ["m2", "start"],
] as const) {
  test(`after "${en[start]}", a vote takes 5 screens and 300 words, and shows no code`, async (t) => {
    const page = await (await device(browser)).open(await club.link(member));
    const files: string[] = [];
    page.on("download", (file) => files.push(file.suggestedFilename()));
    const screens = await vote(page, start);
    const words = screens.map(wordsIn);
    const all = screens.join("\n");
    t.diagnostic(`${screens.length} screens, with ${words.join(" + ")} = ${wordsIn(all)} words`);
    assert.ok(screens.length <= 5 && wordsIn(all) <= 300, all);
    assert.equal(all.match(/\w{4}(-\w{4}){7}/g)?.length, 1, "the election's reference is the only code");
    assert.equal(all.includes("PIN"), start === "start");
    assert.equal(files.length, all.includes(en.backupWanted) ? 1 : 0, "a file comes only with its reason");
  });
}

test("a member can do without the backup file", async () => {
  const page = await (await device(browser)).newPage();
  let files = 0;
  page.on("download", () => files++);
  await page.goto(await club.link("m3"));
  await inspect(page, "short-start");
  await press(page, "startOwn");
  await page.getByRole("button", { name: "Cy Cedar", exact: true }).click();
  await page.getByRole("radio", { name: "For" }).check();
  await inspect(page, "short-ballot");
  await press(page, "toReview");
  await shows(page, "cast");
  await inspect(page, "short-review");
  await page.getByLabel(en.backupWanted).uncheck();
  await press(page, "cast");
  await heading(page, en.savedTitle);
  await inspect(page, "short-receipt");
  assert.equal(files, 0);
});

test("a small phone shows a candidate above the button that leaves them", async () => {
  const context = await device(browser, { viewport: { width: 320, height: 568 } });
  const page = await context.open(await club.link("m4"));
  async function seesACandidate() {
    const [option, bar] = await Promise.all(
      [".option", ".pager"].map((part) => page.locator(part).first().boundingBox()),
    );
    assert.ok(option && bar && option.y + option.height <= bar.y, JSON.stringify({ option, bar }));
  }
  await press(page, "start");
  await seesACandidate();
  await press(page, "toReview");
  await page.getByRole("button", { name: "Change: Board" }).click();
  await seesACandidate();
});

test("a club's check speaks of no check link", async () => {
  const page = await (await device(browser)).open((await club.link("m5")).replace(/&c=[^&]*/, ""));
  await press(page, "checkTitle");
  await shows(page, "checkMissingTitle");
  assert.doesNotMatch(await mainOf(page), /check link/);
});

/** What a page has stored or remembers may be untrue once a club has gone on from a copy. */
import assert from "node:assert/strict";
import { renameSync, rmSync } from "node:fs";
import { cp } from "node:fs/promises";
import { after, test, type TestContext } from "node:test";
import type { Page } from "playwright-core";
import { en } from "../locale/en.ts";
import { cast, comeBack, device, heading, launch, loseReplies, press, reserve, shows } from "./browser.ts";
import { day, startClub } from "./club.ts";

const ELECTION = `version = 6
title = "Harbour Club"
opens = "${day(0)}"
closes = "${day(3)}"
closes_by_hand = true
grace = "2s"

[[contest]]
id = "board"
rule = "approval"
title = "Board"
seats = 2
candidate = [{ name = "Alder" }, { name = "Birch" }, { name = "Cedar" }, { name = "Damson" }]
`;

const browser = await launch();
after(() => browser.close());

/** Starts a club and copies it. */
async function begin(t: TestContext) {
  const files = { "election.toml": ELECTION, "members.csv": "id,name\na,Ann\nb,Bo\nc,Cy\n" };
  const [club, phone] = [await startClub(files, ["--yes"]), await device(browser)];
  t.after(() => Promise.all([phone.close(), club.stop()]));
  const link = await club.link("a");
  const keepCopy = () =>
    club.restart(() => {
      rmSync(club.path("../copy"), { recursive: true, force: true });
      return cp(club.path(""), club.path("../copy"), { recursive: true });
    });
  await keepCopy();
  return {
    club,
    keepCopy,
    open: () => phone.open(link),
    restore: async () => {
      await club.vote("b", "--claim-only"); // The copy must lack something.
      await club.restore(() => {
        rmSync(club.path(""), { recursive: true });
        renameSync(club.path("../copy"), club.path(""));
      });
    },
    claims: async () => ((await (await fetch(`${club.url}/status`)).json()) as { claims: number }).claims,
  };
}

async function mark(page: Page): Promise<Page> {
  await press(page, "start");
  for (const name of ["Alder", "Birch"]) await page.getByRole("checkbox", { name }).check();
  await press(page, "toReview");
  return page;
}

/** Presses Cast, and returns once a request to a path has been dropped. */
async function castUpTo(page: Page, path: RegExp): Promise<void> {
  await page.context().route(path, (route) => route.abort());
  await Promise.all([page.waitForRequest(path), press(page, "cast")]);
}

async function stopsForBirch(page: Page): Promise<void> {
  const news = page.getByRole("alertdialog");
  await news.or(page.getByRole("heading", { name: en.yourReceipt })).waitFor();
  assert.match((await news.allTextContents()).join(), /Birch/);
}

for (const moment of ["open", "stored", "released"] as const) {
  test(`a withdrawal in the place of a lost change stops a ballot that is ${moment}`, async (t) => {
    const { club, open, restore, claims } = await begin(t);
    await club.officer("correct", "board", "3", "--name", "Cypress");
    let page = await mark(await open());
    if (moment !== "open") await castUpTo(page, moment === "stored" ? /\/ready\?/ : /\/ballot$/);
    if (moment === "stored") await page.close();
    await restore();
    await club.officer("withdraw", "board", "2");
    await page.context().unrouteAll();
    if (moment === "open") await press(page, "cast");
    if (moment === "stored") page = await open();
    await stopsForBirch(page);
    assert.equal(await claims(), 0);
    await press(page, "changedRead");
    if (moment !== "stored") await cast(page);
  });
}

test("a correction with the number of a lost one is news, and so is a lost change that is made again", async (t) => {
  const { club, open, restore } = await begin(t);
  await club.officer("correct", "board", "3", "--name", "Cypress");
  await club.officer("withdraw", "board", "4");
  const page = await mark(await open());
  await restore();
  await club.officer("correct", "board", "2", "--name", "Silver Birch");
  await comeBack(page);
  await stopsForBirch(page);
  await press(page, "changedRead");
  await club.officer("withdraw", "board", "4");
  await comeBack(page);
  await page.getByRole("alertdialog").getByText("Damson").waitFor();
});

for (const kept of [false, true]) {
  test(`a reservation that the copy ${kept ? "holds stands" : "lacks is offered again"}`, async (t) => {
    const { open, keepCopy, restore, claims } = await begin(t);
    const page = await mark(await open());
    await reserve(page);
    await shows(page, "claimed");
    if (kept) await keepCopy();
    await restore();
    await Promise.all([page.waitForResponse(/\/slot\//), comeBack(page)]);
    if (!kept) await reserve(page);
    await shows(page, "claimed");
    assert.equal(await claims(), 1);
    await cast(page);
  });
}

test("no change stops a ballot that the copy holds, though its receipt never came", async (t) => {
  const { club, open, keepCopy, restore } = await begin(t);
  const page = await mark(await open());
  await Promise.all([loseReplies(page, "/ballot"), press(page, "cast")]);
  await page.close();
  await keepCopy();
  await restore();
  await club.officer("withdraw", "board", "2");
  await shows(await open(), "yourReceipt");
});

test("a ballot that cannot be looked up is not called saved, and the page asks again", async (t) => {
  const { club, open, restore } = await begin(t);
  const page = await mark(await open());
  await cast(page);
  async function dropLookUps() {
    await page.route("**/ballot/*", (route) => route.abort());
    await comeBack(page);
    await heading(page, en.receiptAsking);
    await page.unrouteAll();
  }
  await dropLookUps();
  await heading(page, en.savedTitle);
  await restore();
  await dropLookUps();
  await shows(page, "lostTitle");
  await club.ends();
});

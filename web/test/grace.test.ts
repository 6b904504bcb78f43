/** What a member who was in time is told after the officer's stop, in a club. */
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { en } from "../locale/en.ts";
import { cast, comeBack, device, heading, launch, lookAway, press, shows } from "./browser.ts";
import { day, startClub } from "./club.ts";

const ELECTION = `version = 5
title = "Club"
opens = "${day(0)}"
closes = "${day(3)}"
closes_by_hand = true
contest = [{ id = "a", rule = "motion", title = "A" }]
`;
const files = { "election.toml": ELECTION, "members.csv": "id,name\na,Ann\nb,Bo\nc,Cy\n" };
const [club, browser] = await Promise.all([startClub(files), launch()]);
after(() => Promise.all([browser.close(), club.stop()]));

async function begin(member: string) {
  const link = await club.link(member);
  const page = await (await device(browser)).newPage();
  await Promise.all([page.waitForResponse(/\/stamp/), page.goto(link)]);
  await press(page, "start");
  return { link, page };
}

await club.officer("extend", "--until", day(4));
const [reading, locked, moving] = await Promise.all([begin("a"), begin("b"), begin("c")]);
await club.officer("stop");

test("the warning of a stop names no extension that the stop has undone", async () => {
  await comeBack(reading.page);
  await shows(reading.page, "graceLeft");
  assert.doesNotMatch(await reading.page.locator("main").innerText(), /extended/);
});

test("a member whose page locks in the grace period is not told that voting has closed, and votes", async () => {
  const { link, page } = locked;
  await comeBack(page);
  await shows(page, "closingText");
  await lookAway(page);
  await shows(page, "welcomeClosing");
  assert.equal(await page.locator("h1").innerText(), en.closingTitle);
  await page.goto(link);
  await press(page, "start");
  await page.getByRole("radio", { name: "For" }).check();
  await press(page, "toReview");
  await cast(page);
});

test("a member who has moved to another browser is sent back to the first", async () => {
  const page = await (await device(browser)).open(moving.link);
  await heading(page, en.closedTitle);
  await shows(page, "closedElsewhere");
});

/** What a member can still do after a lock, a reload or a loss of storage, in Chromium on real nodes. */
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test, type TestContext } from "node:test";
import type { Page } from "playwright-core";
import { de } from "../locale/de.ts";
import { en } from "../locale/en.ts";
import {
  answer,
  cast,
  comeBack,
  device,
  lookAway,
  typeCodes,
  giveCheckCode,
  heading,
  loseReplies,
  mark,
  markFromFirst,
  press,
  reserve,
  shows,
  start,
  unfold,
} from "./browser.ts";
import type { Member } from "./cluster.ts";
import { startProxy } from "./proxy.ts";
import { startVenue } from "./venue.ts";

const { cluster, browser } = await startVenue();
await cluster.next();

async function open(t: TestContext, url: string): Promise<Page> {
  const context = await device(browser);
  t.after(() => context.close());
  return context.open(url);
}

test("a used code leads to the check", async (t) => {
  const { link, codes } = cluster.member();
  const [, code = ""] = /Check code: +(\S+)/.exec(await cluster.vote(codes, "ferry=against")) ?? [];
  const page = await open(t, link);
  await heading(page, en.usedTitle);
  await press(page, "checkTitle");
  await giveCheckCode(page, code);
  await page.locator(".marked").getByText("Against").waitFor();
});

test("a first screen that links opened does not lock, and one after typed codes does", async (t) => {
  const [linked, typed] = [await open(t, cluster.member().link), await open(t, cluster.page)];
  await typeCodes(typed, cluster.member());
  for (const page of [linked, typed]) {
    await heading(page, en.startTitle);
    await lookAway(page);
  }
  await shows(typed, "welcomeAway");
  await start(linked);
  await lookAway(linked);
  await shows(linked, "welcomeAway");
});

test("a reload keeps a shared device's marks, however long the election takes to load", async (t) => {
  const page = await open(t, cluster.member().link);
  await mark(page);
  await shows(page, "cast");
  await page.addInitScript(() => {
    const [now, send] = [Date.now.bind(Date), fetch.bind(window)];
    window.fetch = (...request) => {
      Date.now = () => now() + 12_000;
      return send(...request);
    };
  });
  await page.reload();
  await page.locator(".marked").first().waitFor();
  assert.match(await page.locator("main").innerText(), /Saltmarsh Pilots/);
});

test("a member whose marks are gone is told so on the first screen", async (t) => {
  const member = cluster.member();
  const page = await open(t, member.link);
  await mark(page);
  await lookAway(page);
  await typeCodes(page, member);
  await page.getByText(en.marksGone).or(page.locator(".marked")).first().waitFor();
  assert.equal(await page.locator("h1").innerText(), en.startTitle);
});

test("links that were opened apart show no marks that were made with typed codes", async (t) => {
  const member = cluster.member();
  const page = await open(t, cluster.page);
  await typeCodes(page, member);
  await mark(page);
  await press(page, "leave");
  await shows(page, "leftUncastTitle");
  await page.evaluate((hash) => (location.hash = hash), new URL(member.link).hash);
  await heading(page, en.startTitle);
  assert.equal(await page.getByText(en.resumed).count(), 0);
  await press(page, "startOwn");
  await page.goBack();
  await shows(page, "marksGone");
});

test("the next member's link waits for the cast that its tab has in hand", async (t) => {
  const [ann, bob] = [cluster.member(), cluster.member()];
  const page = await open(t, ann.link);
  await mark(page);
  await page.route("**/ballot", (route) => route.abort());
  await press(page, "cast");
  await heading(page, en.castingTitle);
  await page.evaluate((hash) => (location.hash = hash), new URL(bob.link).hash);
  await page.getByText(en.castingAnothers).or(page.getByText(en.onYourBallot)).waitFor();
  assert.equal(await page.locator("h1").innerText(), en.castingTitle);
  assert.equal(await page.getByText(en.recoveryCode, { exact: true }).count(), 0);
  await page.unrouteAll();
  await heading(page, en.startTitle);
  await page.evaluate((hash) => (location.hash = hash), new URL(ann.link).hash);
  await shows(page, "yourReceipt");
});

test("a reservation before the officer's approval blames no server", async (t) => {
  const page = await open(t, cluster.member().link);
  await mark(page);
  await page.route("**/claim*", (route) => answer(route, { code: "too-early" }, 409));
  await reserve(page);
  await shows(page, "tryAgain");
  assert.equal(await page.locator("h1").innerText(), en.earlyTitle);
});

test("on a member's own device, storage that is lost after the claim costs no vote", async (t) => {
  const { link } = cluster.member();
  const lost = await open(t, link);
  await press(lost, "startOwn");
  await markFromFirst(lost);
  const [file] = await Promise.all([lost.waitForEvent("download"), loseReplies(lost, "/claim"), press(lost, "cast")]);
  assert.match(file.suggestedFilename(), /^Backup for an unfinished vote/);
  const [code = ""] = /\w{4}(-\w{4}){7}/.exec(readFileSync(await file.path(), "utf8")) ?? [];
  await lost.close();
  const page = await open(t, link);
  await unfold(page, "usedUnfinishedTitle");
  await page.getByLabel(en.recoveryCode).fill(code);
  await press(page, "continue");
  await mark(page);
  await cast(page);
});

test("in a household, one member's lock keeps another's marks, and their recovery files differ in name", async (t) => {
  const [ann, bob] = [cluster.member(), cluster.member()];
  const home = await device(browser);
  t.after(() => home.close());
  async function markOwn({ link }: Member) {
    const page = await home.open(link);
    await press(page, "startOwn");
    await markFromFirst(page);
    await shows(page, "cast");
    return page;
  }
  async function castForFile(page: Page) {
    const [file] = await Promise.all([page.waitForEvent("download"), cast(page)]);
    return file.suggestedFilename();
  }
  await markOwn(ann);
  const bobs = await markOwn(bob);
  const bobsFile = await castForFile(bobs);
  await press(bobs, "leave");
  const anns = await home.open(ann.link);
  await heading(anns, en.startTitle);
  assert.equal(await anns.getByText(en.marksGone).count(), 0);
  await press(anns, "continue");
  while (await anns.getByRole("button", { name: en.next, exact: true }).isVisible()) await press(anns, "next");
  await press(anns, "toReview");
  assert.match(await anns.locator("main").innerText(), /Saltmarsh Pilots/);
  assert.notEqual(await castForFile(anns), bobsFile);
});

async function reserveAtAHostThatDies(t: TestContext) {
  let isDown = false;
  const through = await startProxy(
    t,
    cluster.page,
    (_, response) => isDown && response.writeHead(502).end("Bad Gateway"),
  );
  const link = new URL(through(cluster.member().link));
  const page = await open(t, link.href);
  await press(page, "startOwn");
  await markFromFirst(page);
  await reserve(page);
  await page.getByText("Your ballot is reserved").first().waitFor();
  isDown = true;
  return { page, link };
}

test("a reserved ballot's own address opens at a dead host", { todo: "only the link has a stored copy" }, async (t) => {
  const { page } = await reserveAtAHostThatDies(t);
  const again = await page.context().newPage();
  assert.equal((await again.goto(page.url()))?.status(), 200);
});

test("a reload that meets a proxy's error leaves a member who has reserved their link", async (t) => {
  const { page, link } = await reserveAtAHostThatDies(t);
  assert.equal((await page.reload())?.status(), 502);
  const again = await page.context().newPage();
  assert.equal((await again.goto(link.href))?.status(), 200);
  await shows(again, "resumed");
});

test("the review keeps its place after a change", async (t) => {
  const page = await open(t, cluster.member().link);
  await page.setViewportSize({ width: 360, height: 500 }); // It must scroll even without the notice of few ballots.
  await mark(page);
  await shows(page, "cast");
  const change = page.getByRole("button", { name: "Change: Buy a second ferry" });
  await change.evaluate((button) => button.scrollIntoView({ block: "end" }));
  await page.waitForFunction(() => /review\W+[1-9]/.test(sessionStorage.getItem("hustings/v1/visit") ?? ""));
  await change.click();
  await press(page, "backToReview");
  await shows(page, "cast");
  assert.ok(await change.evaluate((button) => scrollY > 0 && button.getBoundingClientRect().top < innerHeight));
});

test("the bar at the bottom does not hide the message about too many choices", async (t) => {
  const page = await open(t, cluster.member().link);
  await start(page);
  await press(page, "next");
  await page.locator("header select").selectOption("de");
  await page.getByRole("button", { name: de.undo }).waitFor();
  const boxes = page.getByRole("checkbox");
  for (const i of [0, 1]) await boxes.nth(i).check();
  await page.setViewportSize({ width: 320, height: 500 });
  await boxes.nth(2).evaluate((box: HTMLElement) => {
    const [row, bar] = [box.closest("label"), document.querySelector(".pager")];
    if (row && bar) scrollBy(0, row.getBoundingClientRect().bottom - bar.getBoundingClientRect().top);
    box.click();
  });
  const { y, height } = (await page.getByText(de.tooMany).boundingBox()) ?? assert.fail();
  assert.ok(y + height <= ((await page.locator(".pager").boundingBox()) ?? assert.fail()).y);
});

test("a change tells a member who is only marking nothing about a cast", async (t) => {
  const page = await open(t, cluster.member().link);
  await start(page);
  await cluster.change("withdraw", "board", "2");
  await cluster.spread(2);
  await comeBack(page);
  await shows(page, "changedEarly");
});

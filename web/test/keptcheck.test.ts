/** Who gets a check code after a lock, a reload or a walk away from the screen, in Chromium on real nodes. */
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Page } from "playwright-core";
import { en } from "../locale/en.ts";
import {
  cast,
  checkCodeOf,
  device,
  fact,
  giveCheckCode,
  heading,
  launchKeepingPages,
  lookAway,
  mark,
  markFromFirst,
  passTime,
  press,
  shows,
  typeCodes,
  unfold,
  USUAL,
} from "./browser.ts";
import type { Member } from "./cluster.ts";
import { until } from "./engines.ts";
import { inspect } from "./inspect.ts";
import { startVenue } from "./venue.ts";

const { cluster, browser } = await startVenue();
await cluster.next();

async function open(t: TestContext, url: string): Promise<Page> {
  const context = await device(browser, { still: true });
  t.after(() => context.close());
  return context.open(url);
}

const offers = (page: Page) => page.getByRole("button", { name: en.checkCodeShow }).count();
const allOf = (page: Page) =>
  page.evaluate(() => document.body.innerHTML + JSON.stringify([sessionStorage, localStorage]));

/** Takes a member by link to their review on a shared device. */
async function reviewByLink(t: TestContext) {
  const member = cluster.member();
  const page = await open(t, member.link);
  await mark(page);
  const [pin = ""] = /\d{4}/.exec(await page.getByText("PIN").innerText()) ?? [];
  return { member, page, pin };
}

async function typePin(page: Page, pin: string) {
  await page.getByLabel(en.pinAsk).fill(pin);
  await page.keyboard.press("Enter");
}

async function codeForPin(page: Page, pin: string): Promise<string> {
  await press(page, "checkCodeShow");
  await typePin(page, pin);
  return fact(page, "checkCode");
}

async function castOnOwnDevice(t: TestContext, member: Member, typed = false) {
  const page = await open(t, typed ? cluster.page : member.link);
  if (typed) await typeCodes(page, member);
  await press(page, "startOwn");
  await markFromFirst(page);
  await cast(page);
  return { page, code: await checkCodeOf(page) };
}

/** Presses Cast while no ballot gets through. */
async function stall(page: Page) {
  await page.context().route("**/ballot", (route) => route.abort());
  await Promise.all([page.context().waitForEvent("requestfailed"), press(page, "cast")]);
}

test("a shared device that is in view warns as often as its member answers, and locks when nobody does", async (t) => {
  const { page } = await reviewByLink(t);
  const warning = page.getByRole("alertdialog", { name: en.idleTitle });
  for (let i = 0; i < 10; i++) {
    await passTime(page, 60);
    await warning.waitFor();
    if (i === 0) await inspect(page, "idle");
    await passTime(page, i === 0 ? 0 : 20);
    await page.keyboard.press("Escape");
    await warning.waitFor({ state: "detached" });
  }
  await shows(page, "cast");
  await passTime(page, 90);
  await shows(page, "welcomeAway");
  assert.doesNotMatch(await allOf(page), /Saltmarsh|PIN \d/);
});

test("a member's own device neither warns nor locks", async (t) => {
  const page = await open(t, cluster.member().link);
  await press(page, "startOwn");
  await markFromFirst(page);
  await passTime(page, 600);
  await cast(page);
});

test("a receipt shows no check code unasked, and a shared one locks in view", async (t) => {
  const { member, page, pin } = await reviewByLink(t);
  await cast(page);
  const unasked = await allOf(page);
  const code = await checkCodeOf(page);
  assert.ok(!unasked.includes(code) && !unasked.includes(`PIN ${pin}`));
  await passTime(page, 90);
  await shows(page, "leftVotedText");
  assert.ok(!(await allOf(page)).includes(code));
  assert.equal(await codeForPin(page, pin), code);
  await passTime(page, 90);
  await shows(page, "checkCodeShow");

  await press(page, "startAgain");
  await press(page, "checkTitle");
  await page.getByLabel(en.code, { exact: true }).fill(member.codes[0] ?? "");
  await giveCheckCode(page, code);
  await shows(page, "checkedTitle");
  await passTime(page, 90);
  await shows(page, "checkHelpUnlinked");
  assert.doesNotMatch(await allOf(page), /Saltmarsh/);
});

test("a member who came by link keeps the check code through reloads, and while they open their check link", async (t) => {
  const { page } = await reviewByLink(t);
  await cast(page);
  const code = await checkCodeOf(page);
  await lookAway(page);
  assert.equal(await fact(page, "checkCode"), code);
  await page.reload();
  await shows(page, "yourReceipt");
  await page.reload();
  assert.equal(await checkCodeOf(page), code);
});

test("a blank ballot's check code outlasts a reload during the cast", async (t) => {
  const page = await open(t, cluster.member().link);
  await mark(page, { board: [], audit: [], ferry: "" });
  await page.getByLabel(en.blankConfirm).check();
  await stall(page);
  await page.reload();
  await page.context().unrouteAll();
  assert.match(await checkCodeOf(page), /^\w{4}-/);
});

test("the PIN opens the check code of a locked page, also after a reload, and the voting codes alone do not", async (t) => {
  const { member, page, pin } = await reviewByLink(t);
  await page.reload();
  await cast(page);
  await lookAway(page);
  await shows(page, "leftVotedText");
  const inArabicDigits = pin.replace(/\d/g, (digit) => String.fromCharCode(0x660 + Number(digit)));
  const code = await codeForPin(page, inArabicDigits);
  await page.reload();
  assert.equal(await codeForPin(page, pin), code);
  for (const giveCodes of [() => typeCodes(page, member), () => page.reload().then(() => page.goto(member.link))]) {
    await giveCodes();
    await shows(page, "yourReceipt");
    await press(page, "checkCodeShow");
    await shows(page, "pinAsk");
    for (const secret of [code, `PIN ${pin}`]) assert.ok(!(await allOf(page)).includes(secret));
    await lookAway(page);
    await shows(page, "leftVotedText");
  }
});

test("the PIN serves a member who closed the tab during the cast", async (t) => {
  const { member, page, pin } = await reviewByLink(t);
  await stall(page);
  await page.close();
  await page.context().unrouteAll();
  const again = await page.context().newPage();
  await again.goto(member.link);
  const code = await codeForPin(again, pin);
  const checker = await open(t, member.link);
  await press(checker, "checkTitle");
  await giveCheckCode(checker, code);
  await checker.getByText(USUAL.board[0] ?? "").waitFor();
});

test("a cast that its member has left gives the next person nothing, even after a reload", async (t) => {
  const { page, pin } = await reviewByLink(t);
  await stall(page);
  await lookAway(page);
  await page.reload();
  await heading(page, en.castingTitle);
  await page.context().unrouteAll();
  assert.match(await codeForPin(page, pin), /^\w{4}-/);
});

test("a tab that was left during the cast does not take its member's presence back from another", async (t) => {
  const { member, page, pin } = await reviewByLink(t);
  const second = await page.context().newPage();
  await second.goto(member.link);
  await press(second, "continue");
  await press(second, "toReview");
  await stall(second);
  await heading(page, en.castingTitle);
  await lookAway(page);
  await page.context().unrouteAll();
  const code = await checkCodeOf(second);
  await second.close();
  await press(page, "checkCodeShow");
  assert.ok(!(await allOf(page)).includes(code), "the next person can check the vote");
  await typePin(page, pin);
  assert.equal(await fact(page, "checkCode"), code);
});

test("three wrong PINs end the check code, however the page is reloaded, and so does a lock by hand", async (t) => {
  const { page, pin } = await reviewByLink(t);
  await cast(page);
  await lookAway(page);
  for (const wrong of [1, 2, 3]) {
    await page.reload();
    await press(page, "checkCodeShow");
    await typePin(page, String(Number(pin) + wrong));
  }
  await shows(page, "checkMissingText");
  await page.reload();
  await shows(page, "checkTitle");
  assert.equal(await offers(page), 0);

  const other = (await reviewByLink(t)).page;
  await cast(other);
  await press(other, "leave");
  await shows(other, "leftVotedText");
  assert.equal(await offers(other), 0);
});

test("typed codes bring the check code back after an absence, and not after a lock by hand", async (t) => {
  const member = cluster.member();
  const page = await open(t, cluster.page);
  async function unlock() {
    await shows(page, "leftVotedText");
    await press(page, "startAgain");
    await typeCodes(page, member);
    await shows(page, "yourReceipt");
  }
  await typeCodes(page, member);
  await mark(page);
  await stall(page);
  await lookAway(page);
  await page.context().unrouteAll();
  await unlock();
  const code = await checkCodeOf(page);
  await lookAway(page);
  await shows(page, "checkCodeAgain");
  assert.ok(!(await allOf(page)).includes(code));
  await unlock();
  assert.equal(await checkCodeOf(page), code);
  await press(page, "leave");
  await unlock();
  assert.equal(await offers(page), 0);

  // The member has written the code down, and nothing tells them to report anything.
  await unfold(page, "checkCodeGoneTitle");
  assert.doesNotMatch(await page.locator("main").innerText(), /report|officer/);
  await press(page, "checkTitle");
  await giveCheckCode(page, code);
  await shows(page, "checkedTitle");
});

test("on a member's own device, the check code outlasts a slow answer, and a look at the results page", async (t) => {
  const { page, code } = await castOnOwnDevice(t, cluster.member(), true);
  await page.reload();
  await shows(page, "whoseTitle");
  await passTime(page, 120);
  await press(page, "whoseMine");
  assert.equal(await checkCodeOf(page), code);

  const [results] = await Promise.all([
    page.context().waitForEvent("page"),
    page.getByRole("link", { name: en.seeResult }).click(),
  ]);
  await heading(results, en.publicBoard);
  await lookAway(page);
  await page.reload();
  await press(page, "whoseMine");
  assert.equal(await checkCodeOf(page), code);
});

test("on a member's own device, the check code outlasts another page and Back", async (t) => {
  const keeping = await launchKeepingPages();
  t.after(() => keeping.close());
  const page = await (await device(keeping)).open(cluster.page);
  await typeCodes(page, cluster.member());
  await press(page, "startOwn");
  await markFromFirst(page);
  await cast(page);
  const code = await checkCodeOf(page);
  await page.goto(`${cluster.url("board:1")}/board`);
  await page.waitForTimeout(12_000);
  await page.evaluate(() => history.back());
  // Playwright loses track of a page that comes back in this way.
  const session = await page.context().newCDPSession(page);
  const expression = `[...document.querySelectorAll("button")]
    .find(({ innerText }) => ${JSON.stringify([en.whoseMine, en.checkCodeShow])}.includes(innerText))?.click();
    document.querySelector(".check-code code")?.textContent`;
  const shown = async () => (await session.send("Runtime.evaluate", { expression })).result.value as unknown;
  assert.equal(await until("the check code", shown), code);
});

/** Returns what a browser would save with a tab, if it were closed or the browser ended now. */
const sessionOf = (page: Page) => page.evaluate(() => Object.entries<string>(sessionStorage));

const beginToClose = (page: Page) => page.evaluate(() => dispatchEvent(new PageTransitionEvent("pagehide")));

for (const [when, leave] of [
  ["as the browser ended", lookAway],
  ["on the receipt", beginToClose],
  ["on a later page", (page: Page) => page.goto(new URL("/healthz", cluster.page).href)],
] as const) {
  test(`a household's tab that was closed ${when} gives no check code to whoever opens it again`, async (t) => {
    const { page } = await castOnOwnDevice(t, cluster.member());
    const url = page.url();
    await leave(page);
    const again = await page.context().newPage();
    await again.addInitScript(
      (saved) => {
        if (window === top) for (const note of saved) sessionStorage.setItem(...note);
        const now = Date.now.bind(Date);
        Date.now = () => now() + 12_000;
      },
      await sessionOf(page),
    );
    await page.close();
    await again.goto(url);
    await press(again, "whoseMine");
    await shows(again, "yourReceipt");
    assert.equal(await offers(again), 0);
  });
}

test("a tab that is closed on its receipt leaves nothing on which to try every PIN", async (t) => {
  const { page } = await reviewByLink(t);
  await cast(page);
  await beginToClose(page);
  assert.doesNotMatch(JSON.stringify(await sessionOf(page)), /sealed/);
});

test("a tab whose marks do not count still says so after a reload", async (t) => {
  const { link } = cluster.member();
  const losing = await open(t, "about:blank");
  await losing.addInitScript(() => addEventListener("storage", (event) => event.stopImmediatePropagation())); // It is frozen.
  await losing.goto(link);
  await press(losing, "startOwn");
  await markFromFirst(losing);
  await shows(losing, "cast");
  const winning = await losing.context().newPage();
  await winning.goto(link);
  await press(winning, "continue");
  await winning.getByRole("radio", { name: "Against" }).check();
  await press(winning, "toReview");
  await cast(winning);
  for (let i = 0; i < 2; i++) {
    await losing.reload();
    await shows(losing, "otherText");
  }
});

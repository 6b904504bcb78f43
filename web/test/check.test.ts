/** What a member can learn after the cast, in Chromium on real nodes: their vote, their receipt and whether their code is used. */
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { pathToFileURL } from "node:url";
import type { Page, Request } from "playwright-core";
import { parseCheckCode, spellCheckCode } from "../client/check.ts";
import { en } from "../locale/en.ts";
import { hex, utf8 } from "../protocol/bytes.ts";
import { parseCode } from "../protocol/code.ts";
import { at } from "../protocol/lists.ts";
import { loadElection } from "../protocol/manifest.ts";
import {
  answer,
  cast,
  checkCodeOf,
  device,
  downloaded,
  fact,
  giveCheckCode,
  heading,
  lookAway,
  mark,
  press,
  reserve,
  setTime,
  shows,
  unfold,
  USUAL,
} from "./browser.ts";
import { hustings, type Member } from "./cluster.ts";
import { inspect } from "./inspect.ts";
import { startVenue } from "./venue.ts";

const { cluster, browser } = await startVenue();
await cluster.next();
const election = loadElection(utf8(await (await fetch(`${cluster.url("board:1")}/manifest`)).text()));

const slotOf = ({ codes }: Member) => parseCode(election, at(codes, 0)).slot;
const checkLink = (member: Member, host = `${cluster.url("issuer:4")}/`) =>
  `${host}#e=${cluster.election}&s=${slotOf(member)}&k=0`;
const choices = (page: Page) => page.locator(".marked .name").allInnerTexts();

/** Opens a member's check link on another device, and gives it a code. */
async function check(member: Member, code: string): Promise<Page> {
  const page = await (await device(browser)).open(checkLink(member));
  await giveCheckCode(page, code);
  return page;
}

/** Opens a page whose host has chosen its secret and its seeds, and marks the usual choices. */
async function markOnRiggedPage(member: Member) {
  const context = await device(browser);
  await context.addInitScript(() => {
    const draw = crypto.getRandomValues.bind(crypto);
    const getRandomValues = (bytes: Uint8Array<ArrayBuffer>) => (bytes.length === 18 ? bytes.fill(7) : draw(bytes));
    Object.assign(crypto, { getRandomValues });
  });
  const page = await context.open(member.link);
  await mark(page);
  return page;
}

// Ann votes first, and a dishonest host shows her ballot to those who choose as she did.
const ann = cluster.member();
const annsPage = await markOnRiggedPage(ann);
await cast(annsPage);
const annsCode = await checkCodeOf(annsPage);

test("a second device shows the vote, and names the slot to nobody", async () => {
  const context = await device(browser);
  const requests: Request[] = [];
  context.on("request", (request) => requests.push(request));
  const page = await context.open(checkLink(ann));
  await giveCheckCode(page, annsCode.toLowerCase().replaceAll("-", " "));
  await shows(page, "checkedTitle");
  assert.deepEqual(await choices(page), [...USUAL.board, ...USUAL.audit, USUAL.ferry]);
  assert.equal(new URL(page.url()).hash, `#e=${cluster.election}`);

  const { index, seed } = parseCheckCode(election, annsCode);
  for (const request of requests) {
    const { pathname } = new URL(request.url());
    assert.match(pathname, new RegExp(`^/(|file/\\w+|start|entry/${index})$`));
    assert.doesNotMatch(request.url(), /slot/);
    if (!pathname.startsWith("/entry/")) continue;
    assert.notEqual(request.frame(), page.mainFrame());
    assert.ok(cluster.urls("intake").includes(new URL(request.url()).origin));
  }
  for (const each of [page, annsPage]) {
    const kept = JSON.stringify([
      await each.context().storageState(),
      await each.evaluate("Object.entries(sessionStorage)"),
    ]);
    for (const form of [annsCode, hex(seed)]) assert.ok(!kept.includes(form));
  }
  assert.ok(!(await downloaded(annsPage, "downloadReceipt")).text.includes(annsCode));
  await annsPage.emulateMedia({ media: "print" });
  assert.ok(!(await annsPage.locator("body").innerText()).includes(annsCode), "a printed receipt shows the vote");
});

test("a borrowed ballot fails the check", async () => {
  const bob = cluster.member();
  await cluster.vote(bob.codes, "ferry=against");
  const page = await check(bob, annsCode);
  await shows(page, "checkFailedTitle");
  assert.deepEqual(await choices(page), []);
  await inspect(page, "check-failed");
});

// Cy's page claims with Ann's secret, and so gets her receipt for his ballot.
test("a shared secret fails the check", async () => {
  const cy = cluster.member();
  const page = await markOnRiggedPage(cy);
  await press(page, "cast");
  await shows(page, "yourReceipt");
  assert.equal(await fact(page, "ballotFingerprint"), await fact(annsPage, "ballotFingerprint"));
  await shows(await check(cy, annsCode), "checkFailedTitle");
});

// Dee chose as Ann did, and another vote was cast with her codes. No code shows her own choices.
test("a changed vote is shown, or fails the check", async () => {
  const dee = cluster.member();
  const [, code = ""] = /Check code: +(\S+)/.exec(await cluster.vote(dee.codes, "ferry=against")) ?? [];
  const page = await check(dee, code);
  await shows(page, "checkedTitle");
  assert.deepEqual(await choices(page), ["Against"]);
  const { index, seed } = parseCheckCode(election, code);
  for (const forged of [
    { index, seed: new Uint8Array(18) },
    { index: 0, seed },
    { index: 2 ** 32 - 1, seed },
  ]) {
    await shows(await check(dee, spellCheckCode(election, forged)), "checkFailedTitle");
  }
});

test("a code that is missing or wrong twice is to be reported", async () => {
  const page = await check(ann, `${annsCode.startsWith("7") ? "8" : "7"}${annsCode.slice(1)}`);
  await press(page, "check");
  await shows(page, "checkCodeChecksum");
  assert.equal(await page.getByText(en.uncheckedText).count(), 0);
  await press(page, "check");
  await shows(page, "uncheckedText");
  await unfold(page, "checkMissingTitle");
  await shows(page, "checkMissingText");
});

test("two lying intake nodes cannot fail an honest ballot", async () => {
  const other = await (await fetch(`${cluster.url("board:1")}/entry/0`)).text();
  const context = await device(browser);
  let asked = 0;
  await context.route("**/entry/*", (route) => {
    asked++;
    if (asked === 1) return answer(route, other);
    return asked === 2 ? answer(route, { code: "not-found" }, 404) : route.continue();
  });
  const page = await context.open(checkLink(ann));
  await giveCheckCode(page, annsCode);
  await shows(page, "checkedTitle");
  assert.ok(asked > 2);
});

test("the check works from disk, and with the command", async () => {
  const file = join(cluster.dir, "vote.html");
  await hustings("page", "--out", file);
  const link = `${checkLink(ann, pathToFileURL(file).href)}&b=${encodeURIComponent(cluster.url("board:5"))}`;
  const page = await (await device(browser)).open(link);
  await giveCheckCode(page, annsCode);
  await shows(page, "checkedTitle");
  assert.match(await hustings("check", checkLink(ann), "--check-code", annsCode), /preference 1: Saltmarsh Pilots/);
});

test("a recovery code leads to a check code before the cast, and to the receipt after it", async () => {
  const member = cluster.member();
  const first = await (await device(browser)).open(member.link);
  await mark(first);
  const recoveryCode = await reserve(first);
  await shows(first, "claimed");
  async function recover() {
    const page = await (await device(browser)).open(member.link);
    await unfold(page, "usedUnfinishedTitle");
    await page.getByLabel(en.recoveryCode).fill(recoveryCode);
    await press(page, "continue");
    return page;
  }
  const second = await recover();
  await mark(second);
  await cast(second);
  await shows(await check(member, await checkCodeOf(second)), "checkedTitle");

  const third = await recover();
  await heading(third, en.earlierTitle);
  assert.equal(await fact(third, "ballotFingerprint"), await fact(second, "ballotFingerprint"));
  await shows(third, "checkCodeGoneTitle");
});

test("one letter's link says whether its code is used", async () => {
  const { codes, link } = cluster.member();
  const letter = (i: number) => `${cluster.page}&c=${at(codes, i)}`;
  const context = await device(browser);
  const firstTab = await context.open(letter(0));
  await heading(firstTab, en.welcomeMoreTitle);
  const page = await context.open(link);
  await mark(page);
  await reserve(page);
  await shows(page, "claimed");

  // A member who has claimed early must not name their slot again before they cast.
  const asked: string[] = [];
  context.on("request", (request) => asked.push(request.url()));
  await heading(await context.open(letter(1)), en.welcomeMoreTitle);
  await cast(page);
  await heading(firstTab, en.usedTitle);
  assert.deepEqual(
    asked.filter((url) => url.includes("/slot/")),
    [],
  );

  const elsewhere = await (await device(browser)).open(letter(1));
  await heading(elsewhere, en.usedTitle);
  await inspect(elsewhere, "used-letter");
});

// The first tab is left at the review while the second casts into an outage, so it locks with a warning.
test("a locked tab learns that another has the receipt", async () => {
  const { link } = cluster.member();
  const context = await device(browser);
  const first = await context.open(link);
  await mark(first);
  const second = await context.open(link);
  await second.route("**/ballot", (route) => route.abort());
  await press(second, "continue");
  await press(second, "toReview");
  await first.route("**/ballot", (route) => route.abort());
  await press(second, "cast");
  await heading(first, en.castingTitle);
  await first.evaluate(() => {
    for (const type of ["pagehide", "pageshow"]) {
      const now = Date.now.bind(Date);
      Date.now = () => now() + (type === "pageshow" ? 11_000 : 0);
      dispatchEvent(new PageTransitionEvent(type, { persisted: true }));
    }
  });
  await heading(first, en.leftUnconfirmedTitle);
  await second.unrouteAll();
  await heading(second, en.savedTitle);
  await shows(first, "leftVotedText");
});

test("a receipt keeps its date and its download in a new tab", async () => {
  const { link } = cluster.member();
  const context = await device(browser);
  const page = await context.open(link);
  await mark(page);
  await cast(page);
  const { text } = await downloaded(page, "downloadReceipt");
  const date = await fact(page, "receiptDate");
  assert.match(date, /^\d+ \w+ \d{4}$/);

  const later = await context.newPage();
  await setTime(later, Date.now() / 1000 + 3 * 86_400);
  await later.goto(link);
  assert.equal(await fact(later, "receiptDate"), date);
  await press(later, "forget");
  await shows(later, "forgottenText");
  assert.doesNotMatch(JSON.stringify(await context.storageState()), /v1\/(receipt|used|own|linked)/);

  await press(later, "startAgain");
  await press(later, "receiptTitle");
  await later.getByLabel(en.orPaste).fill(text);
  await press(later, "check");
  await shows(later, "receiptGoodText");
  await shows(later, "receiptUndated");
});

test("the page knows the command's receipt", async () => {
  const [, path = ""] = /Receipt: +(.+)/.exec(await cluster.vote(cluster.member().codes, "ferry=for")) ?? [];
  const page = await (await device(browser)).open(cluster.page);
  await press(page, "receiptTitle");
  await page.getByLabel(en.chooseFile).setInputFiles(path);
  await shows(page, "receiptGoodText");
});

/** Presses Cast on a shared device that cannot reach a path, and leaves. The next person then wakes the page. */
async function castAndGo(path: string): Promise<Page> {
  const context = await device(browser);
  const page = await context.open(cluster.member().link);
  await mark(page);
  await context.route(`**${path}*`, (route) => route.abort());
  await Promise.all([context.waitForEvent("requestfailed"), press(page, "cast")]);
  await lookAway(page, 60);
  return page;
}

test("the next person gets no check code from a cast that ends late", async () => {
  const page = await castAndGo("/ballot");
  await page.context().unrouteAll();
  await heading(page, en.savedTitle);
  await press(page, "checkCodeShow");
  await shows(page, "pinAsk");
});

test("the next person sees no marks when a change stops the cast", async () => {
  const page = await castAndGo("/claim");
  await cluster.change("correct", "ferry", "--text", "That the Federation sell its ferry.");
  await page.context().unrouteAll();
  await page.getByRole("heading", { name: en.castingTitle }).waitFor({ state: "detached" });
  assert.deepEqual(await choices(page), []);
  await shows(page, "leftStoppedText");
});

/** Slips of the finger, second tabs, reloads and the phone's Back: none may cast a ballot, lose marks or mislead. */
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import type { Locator, Page } from "playwright-core";
import { ar } from "../locale/ar.ts";
import { en } from "../locale/en.ts";
import { fromHex } from "../protocol/bytes.ts";
import { spell } from "../protocol/code.ts";
import { at } from "../protocol/lists.ts";
import { findReceipt } from "../protocol/receipt.ts";
import { WORDLESS_MS } from "../ui/languages.ts";
import {
  cast,
  comeBack,
  device,
  fact,
  FIRST_CONTEST,
  heading,
  holdTimers,
  mark,
  markFromFirst,
  PHONE,
  press,
  reserve,
  program,
  shows,
  start,
  unfold,
  USUAL,
} from "./browser.ts";
import { startVenue } from "./venue.ts";

const { cluster, browser } = await startVenue();
await cluster.next();

const button = (page: Page, name: string) => page.getByRole("button", { name, exact: true });
const ranked = (page: Page) => page.locator(".ranking .card .name").allTextContents();

/**
 * Taps a button, and then whatever the next screen shows at `target`, as the second tap of a double tap might. The
 * page's clock stands still in between, so that a busy machine does not make it a slow one.
 */
async function doubleTap(page: Page, first: Locator, target: Locator) {
  await first.tap({ trial: true });
  const now = await page.evaluate(() => Date.now());
  await page.clock.setFixedTime(now); // A running clock could pass the time at which it is to pause.
  await page.clock.pauseAt(now + 2000);
  await page.clock.setSystemTime(now + 2000);
  await first.tap();
  await target.scrollIntoViewIfNeeded();
  const { x, y, width, height } = (await target.boundingBox()) ?? assert.fail();
  for (let taps = 0; taps < 3; taps++) {
    await page.clock.runFor(300);
    await page.touchscreen.tap(x + width / 2, y + height / 2);
  }
  await page.clock.resume();
}

test("a new screen does not take a tap that was meant for the old one", async () => {
  const context = await device(browser, { hasTouch: true });
  await context.clock.install();
  const page = await context.open(cluster.member().link);
  await start(page);
  await button(page, "Saltmarsh Pilots").tap();
  await doubleTap(page, button(page, en.next), page.getByRole("checkbox", { name: "Ice Plant" }));
  await heading(page, "Audit committee");
  assert.equal(await page.locator(".chosen").count(), 0);
  await page.getByRole("checkbox", { name: "Ice Plant" }).tap();
  await doubleTap(page, button(page, en.next), button(page, en.toReview));
  await page.getByRole("radio", { name: "For" }).tap();
  await doubleTap(page, button(page, en.toReview), button(page, en.cast));
  await heading(page, en.reviewTitle);

  await page.route("**/claim*", (route) => route.abort());
  await page.evaluate(holdTimers, 5000); // A Cast that has stalled may be left.
  await press(page, "cast");
  await heading(page, en.castingTitle);
  assert.equal(await button(page, en.leave).count(), 0, "nothing under the finger can stop the cast");
  await context.close();
});

test("no sheet ends inside a printed receipt, however large the election", async () => {
  const context = await device(browser);
  const page = await context.open(cluster.member().link);
  await mark(page);
  await cast(page);
  const proof = page.locator("pre");
  const receipt = (await proof.textContent()) ?? "";
  for (const [hashes, witnesses] of [
    [8, 0],
    [12, 7],
    [24, 21],
  ] as const) {
    const path = `${"h".repeat(43)}=\n`.repeat(hashes);
    const text =
      receipt.replace(/(index \d+\n).*?\n(?=hustings)/s, `$1${path}\n`) +
      `— witness-9 ${"w".repeat(102)}==\n`.repeat(witnesses);
    await proof.evaluate((pre, text) => (pre.textContent = text), text);
    for (const format of ["Letter", "A4"]) {
      const margin = { top: "1cm", bottom: "1cm", left: "1cm", right: "1cm" };
      const input = await page.pdf({ format, margin, displayHeaderFooter: true });
      const sheets = execFileSync(program("pdftotext", "PDFTOTEXT"), ["-", "-"], { input, encoding: "utf8" }).split(
        "\f",
      );
      assert.ok(sheets.map(findReceipt).includes(text), `${format}, ${hashes} hashes:\n${sheets.join("\n")}`);
    }
  }
  await context.close();
});

test("a receipt that is slow to reach the disk leaves no secret beside it", async () => {
  const context = await device(browser);
  const page = await context.open(cluster.member().link);
  await mark(page);
  await page.evaluate(() => {
    // The step that stores the receipt lasts until the screen, which is drawn every 100 ms, has been drawn again.
    const remove = Reflect.get(IDBObjectStore.prototype, "delete");
    IDBObjectStore.prototype.delete = function (key) {
      IDBObjectStore.prototype.delete = remove;
      this.transaction.commit = () => undefined; // It would otherwise take no further request.
      let ticks = 0;
      setInterval(() => ticks++, 100);
      const hold = () => ticks < 3 && (this.count().onsuccess = hold);
      hold();
      return remove.call(this, key);
    };
  });
  await cast(page);
  const stored = JSON.stringify(await context.storageState({ indexedDB: true }));
  assert.equal(stored.match(/"key":"[0-9a-f]{64}"/g)?.length, 1);
  await context.close();
});

test("cleared marks can be put back, and a receipt that was never downloaded is not erased unasked", async () => {
  const context = await device(browser);
  const page = await context.open(cluster.member().link);
  await start(page);
  for (const name of USUAL.board) await button(page, name).click();
  await press(page, "clear");
  assert.deepEqual(await ranked(page), []);
  await press(page, "undo");
  assert.deepEqual(await ranked(page), USUAL.board);

  await markFromFirst(page, { ...USUAL, board: [] });
  await cast(page);
  await press(page, "forget");
  await shows(page, "forgetAskText");
  await page.keyboard.press("Escape");
  await page.reload();
  await shows(page, "earlierText");
  await context.close();
});

test("tabs share one ballot, and locking or erasing in one clears the others", async () => {
  const context = await device(browser);
  const { link } = cluster.member();
  const one = await context.open(link);
  await mark(one);
  let other = await context.open(link);
  await press(other, "continue");
  await other.getByRole("radio", { name: "Against" }).check();
  await one.locator(".marked").getByText("Against").waitFor();

  await press(one, "leave");
  await heading(one, en.leftUncastTitle);
  await heading(other, en.leftTitle);
  await other.goForward();
  await other.reload();
  await heading(other, en.welcomeTitle);

  // A phone freezes the tab that is not in view, and it hears nothing until the member returns to it.
  const frozen = await context.newPage();
  await frozen.addInitScript(() => addEventListener("storage", (event) => event.stopImmediatePropagation()));
  await frozen.goto(link);
  await mark(frozen);
  const watching = await context.open(link);
  await shows(watching, "resumed");
  other = await context.open(link);
  await press(other, "continue");
  await press(other, "toReview");
  await cast(other);
  await shows(watching, "earlierText");
  await press(other, "forget");
  await press(other, "forgetAnyway");
  await heading(watching, en.leftTitle);
  await comeBack(frozen);
  await heading(frozen, en.leftTitle);
  await context.close();
});

test("a member who finished on another device is not told that their ballot is still to cast", async () => {
  const [phone, laptop] = [await device(browser), await device(browser)];
  const { link } = cluster.member();
  const first = await phone.open(link);
  await mark(first);
  await shows(first, "cast");
  const second = await laptop.open(link);
  await mark(second);
  await cast(second);
  await comeBack(first);
  await heading(first, en.usedTitle);
  await shows(first, "usedChoices");

  // One who claimed here and finished elsewhere with the recovery code can fetch the receipt.
  const early = cluster.member();
  const claimed = await phone.open(early.link);
  await mark(claimed);
  await reserve(claimed);
  await unfold(claimed, "recoveryTitle");
  await unfold(claimed, "elsewhereTitle");
  await press(claimed, "elsewhereDo");
  await shows(claimed, "elsewhereNone");
  const finisher = await laptop.open(early.link);
  await unfold(finisher, "usedUnfinishedTitle");
  await finisher.getByLabel(en.recoveryCode).fill(`${await fact(claimed, "recoveryCode")}.`);
  await press(finisher, "continue");
  await mark(finisher);
  await cast(finisher);
  await press(claimed, "elsewhereDo");
  await heading(claimed, en.earlierTitle);
  assert.equal(await fact(claimed, "ballotFingerprint"), await fact(finisher, "ballotFingerprint"));
  await Promise.all([phone.close(), laptop.close()]);
});

test("a reload, the phone's Back and Change all keep the member's place", async () => {
  const context = await device(browser);
  const page = await context.open(cluster.member().link);
  assert.equal(await fact(page, "fingerprint"), spell(fromHex(cluster.election)));
  await start(page);
  const order = await page.locator(".pick").allInnerTexts();
  await button(page, at(USUAL.board, 0)).click();
  await page.waitForFunction(() => localStorage.getItem("hustings/v1/change"));
  await press(page, "next");
  await page.goBack();
  await page.reload();
  await heading(page, FIRST_CONTEST);
  assert.deepEqual(await page.locator(".pick").allInnerTexts(), order);
  await markFromFirst(page, { ...USUAL, board: USUAL.board.slice(1) });
  await page.reload();
  await button(page, `Change: ${FIRST_CONTEST}`).click();

  // However long the list, the count and the way on are in view, and the ranking is one tap away.
  for (const control of [button(page, en.backToReview), button(page, "See your ranking (2)")]) {
    const { y, height } = (await control.boundingBox()) ?? assert.fail();
    assert.ok(y > 0 && y + height <= PHONE.height && height >= 44);
  }
  await button(page, "See your ranking (2)").click();
  await page
    .getByRole("dialog")
    .getByLabel(`Place of ${at(USUAL.board, 1)}`)
    .selectOption("1");
  for (const control of await page.getByRole("dialog").locator("button, select").all()) {
    const { width, height } = (await control.boundingBox()) ?? assert.fail();
    assert.ok(width >= 44 && height >= 44);
  }
  await press(page, "done");
  await press(page, "backToReview");
  await heading(page, en.reviewTitle);
  assert.deepEqual(await page.locator(".marked ol .name").allInnerTexts(), [...USUAL.board].reverse());
  await context.close();
});

test("a failed request and a reload on opening the link lose nothing, and the language outlasts the link", async () => {
  const context = await device(browser);
  await context.route(new RegExp(`/start|/file/${cluster.election}`), (route) => route.abort());
  const page = await context.open(cluster.member().link);
  await shows(page, "findUnreachable");
  assert.ok(await page.getByLabel(en.findBoard).isHidden());
  await page.reload();
  await shows(page, "findUnreachable");
  await context.unrouteAll();
  await heading(page, en.startTitle);

  await page.locator("header select").selectOption("ar");
  await heading(await context.open(cluster.member().link), ar.startTitle);
  await context.close();
});

// A member who reads only Arabic should not meet English first, nor lose their codes by reloading meanwhile.
test("the page waits for its language", async () => {
  const context = await device(browser);
  await context.route(new RegExp(`/file/(?!${cluster.election})`), (route) => route.abort());
  const page = await context.newPage();
  await page.addInitScript(holdTimers, WORDLESS_MS);
  await page.goto(`${cluster.member().link}&l=ar`);
  await page.waitForFunction(() => localStorage.length > 0); // It has found the election, and noted its hosts.
  await page.reload();

  const impatient = await context.open(`${cluster.page}&l=ar`);
  await heading(impatient, en.welcomeTitle);
  assert.equal(await page.locator("body").innerText(), "");
  await context.unrouteAll();
  await heading(page, ar.startTitle);
  await page.getByText(ar.translated).waitFor();
  await context.close();
});

test("codes are read with a full stop, with Arabic digits, and pasted two to a field", async () => {
  const context = await device(browser);
  const { codes } = cluster.member();
  const arabic = (code: string) => code.replace(/\d/g, (digit) => String.fromCharCode(0x660 + Number(digit)));
  for (const typed of [
    [`${at(codes, 0)}.`, arabic(at(codes, 1))],
    [codes.join(", ")],
    [codes.map((code) => `${cluster.page}&c=${code}.`).join("\n")],
  ]) {
    const page = await context.open(cluster.page);
    for (const [i, text] of typed.entries()) await page.getByLabel(`Voting code ${i + 1}`).fill(text);
    await press(page, "continue");
    await heading(page, en.startTitle);
  }
  await context.close();
});

test("a slow read of the storage does not undo a mark that was made meanwhile", async () => {
  const context = await device(browser);
  const page = await context.open(cluster.member().link);
  await mark(page);
  await shows(page, "cast");
  // From here, the page hears that a read has finished only once the event "answer" has come.
  await page.evaluate(`{
    const answered = new Promise((resolve) => addEventListener("answer", resolve));
    Object.defineProperty(IDBTransaction.prototype, "oncomplete", {
      set(done) { this.addEventListener("complete", () => this.mode === "readonly" ? answered.then(done) : done()); },
    });
  }`);
  await page.getByRole("button", { name: "Change: Audit committee" }).click();
  await page.getByRole("checkbox", { name: "Ice Plant" }).uncheck();
  await page.evaluate(() => dispatchEvent(new Event("answer")));
  await page.getByRole("checkbox", { name: "Fish Market" }).check();
  await press(page, "backToReview");
  await shows(page, "cast");
  const names = await page.locator(".marked .name").allInnerTexts();
  assert.deepEqual(names, ["Saltmarsh Pilots", "North Quay Chandlers", "Fish Market", "For"]);
  await context.close();
});

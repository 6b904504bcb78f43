/** Visits and inspects every screen of both pages. */
import { test } from "node:test";
import { en } from "../locale/board/texts.ts";
import {
  answer,
  cast,
  checkCodeOf,
  comeBack,
  device,
  downloaded,
  giveCheckCode,
  heading,
  mark,
  press,
  setTime,
  shows,
  start,
  unfold,
  USUAL,
} from "./browser.ts";
import { inspect } from "./inspect.ts";
import { startVenue } from "./venue.ts";

const { cluster, browser } = await startVenue();
const boardPage = `${cluster.url("board:1")}/board`;

test("before the poll opens", async () => {
  const context = await device(browser);
  const page = await context.open(cluster.member().link);
  await heading(page, en.earlyTitle);
  await unfold(page, "earlyClaimTitle");
  await press(page, "earlyClaimStart");
  await shows(page, "earlyClaimWritten");
  await inspect(page, "early");
  await press(page, "earlyClaimWritten");
  await press(page, "earlyClaimDo");
  await shows(page, "recoveryBad");
  await unfold(page, "earlyRead");
  await inspect(page, "early-claim");

  const board = await context.open(boardPage);
  await shows(board, "replicaAgrees");
  await unfold(board, "checklistTitle");
  const issuer = board.locator(".checklist li", { hasText: "issuer:2" });
  await issuer.getByText(en["address.plain"]).waitFor();
  await shows(board, "state.good");
  await cluster.kill("issuer:2");
  await issuer.getByText(`Next: ${en["next.startNode"]}.`).waitFor();
  await inspect(board, "board-setup");
  await cluster.restart("issuer:2");
  await issuer.getByText(en["state.ready"]).waitFor();
  await cluster.next();
  await heading(page, en.startTitle);
  await context.close();
});

test("a whole vote", async () => {
  const context = await device(browser);
  const { codes, link } = cluster.member();
  const page = await context.open(cluster.page);
  await heading(page, en.welcomeTitle);
  await inspect(page, "welcome");
  await page.getByLabel("Voting code 1").fill(codes[0] ?? "");
  await page.getByLabel("Voting code 2").fill("1234");
  await press(page, "continue");
  await shows(page, "codeLength");
  await inspect(page, "welcome-typo");
  await page.getByLabel("Voting code 2").fill(codes[1] ?? "");
  await press(page, "continue");
  await heading(page, en.startTitle);
  await inspect(page, "start");
  await start(page);

  for (const name of USUAL.board) await page.getByRole("button", { name, exact: true }).click();
  await page.locator(".option summary").first().click();
  await inspect(page, "ranking");
  await page.locator(".pager .tally button:first-child").click();
  await inspect(page, "reordering");
  await press(page, "done");
  await press(page, "next");
  for (const box of (await page.getByRole("checkbox").all()).slice(0, 3)) await box.click();
  await shows(page, "tooMany");
  await inspect(page, "approval");
  await press(page, "next");
  await inspect(page, "motion");
  await press(page, "toReview");
  await press(page, "cast");
  await shows(page, "blankUnconfirmed");
  await unfold(page, "reserveTitle");
  await unfold(page, "technical");
  await inspect(page, "review");

  await page.route("**/ballot", (route) => route.abort());
  await page.getByLabel(en.blankConfirm).check();
  await press(page, "cast");
  await shows(page, "castingStalled");
  await inspect(page, "casting");
  await page.unrouteAll();
  await heading(page, en.savedTitle);
  await inspect(page, "saved");
  const checkCode = await checkCodeOf(page);
  await inspect(page, "check-code");
  await press(page, "forget");
  await inspect(page, "erase");
  await press(page, "back");
  const receipt = await downloaded(page, "downloadReceipt");
  await press(page, "forget");
  await heading(page, en.leftTitle);
  await inspect(page, "left");

  await press(page, "startAgain");
  await press(page, "receiptTitle");
  await page.getByLabel(en.chooseFile).setInputFiles(receipt.path);
  await shows(page, "receiptOnBoard");
  await inspect(page, "check-receipt");
  await page.goBack();
  await press(page, "checkTitle");
  await page.getByLabel(en.code, { exact: true }).fill(codes[0] ?? "");
  await press(page, "check");
  await press(page, "check");
  await unfold(page, "checkPrivacyTitle");
  await inspect(page, "check-form");
  await giveCheckCode(page, checkCode);
  await shows(page, "checkedTitle");
  await inspect(page, "checked");

  const returning = await context.open(link);
  await heading(returning, en.usedTitle);
  await inspect(returning, "used");
  await context.close();
});

test("when a member cannot go on", async () => {
  const context = await device(browser);
  const { link } = cluster.member();
  const page = await context.open(link.replace(cluster.election, "0".repeat(64)));
  await shows(page, "findWrong");
  await inspect(page, "find");

  await context.route("**/claim*", (route) => answer(route, "no share"));
  const cheated = await context.open(cluster.member().link);
  await mark(cheated);
  await press(cheated, "cast");
  await heading(cheated, en.faultTitle);
  await inspect(cheated, "fault");

  // The device's randomness fails just as the marks are encrypted, which no other screen explains.
  const broken = await context.open(cluster.member().link);
  await heading(broken, en.startTitle);
  await broken.evaluate(() => {
    const draw = crypto.getRandomValues.bind(crypto);
    crypto.getRandomValues = (bytes) => {
      if (bytes.byteLength === 18) throw new Error("no randomness for a seed");
      return draw(bytes);
    };
  });
  await mark(broken);
  await heading(broken, en.brokenTitle);
  await inspect(broken, "broken");

  for (const [screen, slot] of [
    ["oldCodeTitle", { on_roll: true, versions: [1, 0] }],
    ["notOnRollTitle", { on_roll: true, struck: true }],
  ] as const) {
    await context.route("**/slot/*", (route) => answer(route, slot));
    const refused = await context.open(link);
    await heading(refused, en[screen]);
    await inspect(refused, screen);
  }

  await context.route("**/slot/*", (route) => route.abort());
  const waiting = await context.open(link);
  await shows(waiting, "checking");
  await inspect(waiting, "arriving");

  for (const [screen, missing] of [
    ["storageTitle", "indexedDB"],
    ["randomTitle", "crypto"],
  ] as const) {
    await context.addInitScript(`Object.defineProperty(globalThis, "${missing}", { value: undefined })`);
    const stopped = await context.open(link);
    await heading(stopped, en[screen]);
    await inspect(stopped, screen);
  }
  await context.close();
});

test("the close and the result", async () => {
  const context = await device(browser);
  const voter = await context.open(cluster.member().link);
  await mark(voter, { ...USUAL, board: ["West Island Pilots", "Saltmarsh Pilots"] });
  await cast(voter);
  const late = await (await device(browser)).open(cluster.member().link); // The clock that is set below would lock it.
  await mark(late);
  await shows(late, "cast");
  // A page that takes itself for hidden asks nothing by itself, and so does not hear of the close.
  await late.evaluate(() => void Object.defineProperty(document, "hidden", { value: true }));
  const hurried = await context.newPage();
  await setTime(hurried, Date.now() / 1000 + 3 * 24 * 3600 - 4 * 60);
  await hurried.goto(cluster.member().link);
  await start(hurried);
  await inspect(hurried, "closing-soon");

  await cluster.kill("board:5");
  await cluster.kill("issuer:2");
  const board = await context.open(boardPage);
  await shows(board, "replicaDown");
  await shows(board, "serviceDown");
  await board.getByLabel(en.code).fill(cluster.member().codes[0] ?? "");
  await board.keyboard.press("Enter");
  await shows(board, "slotFree");
  await inspect(board, "board-open");
  await cluster.restart("board:5");
  await cluster.restart("issuer:2");

  await cluster.kill("mixer:2");
  await cluster.next(async () => {
    await shows(board, "stageShuffled");
    await shows(board, "mixerUnreachable");
    await shows(board, "stoppedText");
    await inspect(board, "board-mixing");
    await cluster.restart("mixer:2");
  });
  await shows(board, "resultSigned");
  await press(board, "verifyHere");
  await shows(board, "verifyGood");
  await inspect(board, "board-result");

  await press(late, "cast");
  await shows(late, "lateText");
  await inspect(late, "late");
  await comeBack(hurried);
  await shows(hurried, "closedText");
  await inspect(hurried, "closed");
  await context.close();
});

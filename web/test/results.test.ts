/**
 * What the board page and the exported page tell an observer of a club's election. Of 16 members, 7 vote and one more
 * begins to. The count, which no program made:
 *
 * Committee. The quota is 7/3 + 1 = 3. Eve has 5, and her surplus of 2 gives Ann 1.6 and Cai 0.4. Cai, Ben and Dee are
 * then excluded, so Ann is elected after Eve, though she comes first on the ballot.
 * Shed. All 7 are for it, but its quorum is 10.
 */
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { pathToFileURL } from "node:url";
import type { Page } from "playwright-core";
import type { Status } from "../board/status.ts";
import { en } from "../locale/board/texts.ts";
import { generate } from "../protocol/lists.ts";
import { comeBack, device, launch, PHONE, shows } from "./browser.ts";
import { day, startClub } from "./club.ts";
import { inspect, violations } from "./inspect.ts";

const NAMES = ["Ann Featherstonehaugh", "Ben", "Cai", "Dee", "Eve Abercrombie-Smythe"];

const [browser, club] = await Promise.all([
  launch(),
  startClub({
    "members.csv": `id,name,address\n${generate(16, (i) => `${i + 1},Member ${i + 1},${i + 1} Quay Street\n`).join("")}`,
    "election.toml": `version = 2
title = "Allotment Society"
language = "en"
opens = "${day(0)}"
closes = "${day(3)}"
closes_by_hand = true
grace = "4s"

[[contest]]
id = "committee"
rule = "scottish-stv"
title = "Committee"
seats = 2
candidate = [${NAMES.map((name) => `{ name = "${name}" }`).join()}]

[[contest]]
id = "shed"
rule = "motion"
title = "Build a shed"
quorum = 10
`,
  }),
]);
after(() => Promise.all([browser.close(), club.stop()]));

const board = await (await device(browser)).open(`${club.url}/board`);
const text = async (page: Page) => (await page.locator("main").innerText()).replace(/\s+/g, " ");

/** Watches the poll close, and returns the status of its last call that waits for the most parties. */
async function watchClose(): Promise<Status | undefined> {
  const seen: Status[] = [];
  for (;;) {
    const status = (await (await fetch(`${club.url}/status`)).json()) as Status;
    if (status.phase === "closing") seen.push(status);
    else if (status.phase !== "voting") return seen.find(({ waiting_for }) => waiting_for?.length) ?? seen[0];
    await setTimeout(100);
  }
}

test("a club's page says who holds its keys", async () => {
  await shows(board, "serviceUp");
  assert.match(await text(board), /One machine holds every key/);
  assert.doesNotMatch(await text(board), /If even one is honest/);
});

test("a stopped club shows nothing as working", () =>
  club.restart(async () => {
    await comeBack(board);
    await shows(board, "boardStale");
    assert.equal(await board.getByText(en.serviceUp, { exact: true }).count(), 0);
  }));

test("a normal close waits for no healthy replica", async () => {
  for (const [i, ranking] of ["5,1", "5,1", "5,1", "5,1", "5,3,1", "2", "4"].entries()) {
    await club.vote(`${i + 1}`, "--mark", `committee=${ranking}`, "--mark", "shed=for");
  }
  await club.vote("8", "--claim-only");
  const closing = watchClose();
  await club.officer("stop");
  // The page is shown the last call afterwards, so a busy machine cannot make it miss that.
  const status = await closing;
  await board.route("**/status?*", (route) => route.fulfill({ json: status }));
  await comeBack(board);
  await shows(board, "lastCallText");
  const shown = await text(board);
  await board.unroute("**/status?*");
  assert.doesNotMatch(shown, /Waiting for/);
});

test("the board page gives the result as the declaration does", async (t) => {
  await club.says("Ctrl-C");
  await comeBack(board);
  await shows(board, "resultSigned");
  await board.getByText(en.allStages).click();
  const shown = await text(board);
  for (const [what, expected] of Object.entries({
    "who signed": /The one server that keeps the record checked/,
    "the order of election": /Elected, in this order Eve Abercrombie-Smythe Ann Featherstonehaugh/,
    "what a quota is": /The quota is 3\. A candidate with that many votes is sure of a seat/,
    "a surplus": /has 5, which is 2 more than the quota of 3\./,
    "a quorum": /lost, because too few members took part Members needed: 10\. Members who took part: 7\./,
    "unused credentials": /no ballot in the count: 1\..* did not finish \(1\) are too few/,
    "the turnout": /Turnout 43\.8%/,
  })) {
    await t.test(what, () => assert.match(shown, expected));
  }
  await inspect(board, "board-club");
});

test("the exported page", async (t) => {
  const page = await (await device(browser)).open(pathToFileURL(club.path("record/index.html")).href);
  assert.match(await text(page), /Election reference: .* Elected: Eve/);
  assert.doesNotMatch(await text(page), /fingerprint|credential|replica|claim|encrypt/i);
  await page.getByText("The whole count").click();
  const shown = await text(page);
  for (const [what, expected] of Object.entries({
    "the order of election": /Elected: Eve Abercrombie-Smythe; Ann Featherstonehaugh \(in order of election\)/,
    "what a quota is": /A candidate who reaches the quota is sure of a seat/,
    "a surplus": /has 5 votes, which is 2 more than the quota of 3\./,
  })) {
    await t.test(what, () => assert.match(shown, expected));
  }
  await t.test("every figure fits a phone", async () => {
    const edges = await page.locator("td").evaluateAll((cells) => cells.map((td) => td.getBoundingClientRect().right));
    assert.ok(Math.max(...edges) <= PHONE.width);
    assert.deepEqual(await violations(page), []);
  });
  assert.match(shown, /Turnout: 43\.8%/);
});

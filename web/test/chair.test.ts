/** The chair's page and the hall's screen, on states that are hard to reach in a real meeting. */
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { chairPages } from "../build/bundle.ts";
import type { Contest, Meeting, Round } from "../chair/meeting.ts";
import { generate } from "../protocol/lists.ts";
import { launch } from "./browser.ts";
import { audit } from "./inspect.ts";

const MARKUP = "<img src=x> & <b>co</b>";

const [chairPage, screenPage] = await chairPages();
const browser = await launch();
after(() => browser.close());

const motion: Contest = { rule: "motion", title: MARKUP, text: MARKUP, quorum: "100", present: 90, needed: 100 };
const candidates = generate(100, (i) => `Bartholomew Featherstonehaugh the ${i + 1}th ${MARKUP}`);
const election: Contest = { rule: "meek", title: "Committee ".repeat(50), seats: 3, candidates, present: 90 };
const totals = candidates.map((name, i) => ({ name, votes: String(1e6 / (i + 1)), won: i < 3 }));
const outcome = { summary: `Elected: ${MARKUP}.`, totals, notes: null, run_off: ["Ada", "Ben"] };

function round(stage: Round["stage"], contest: Contest, more: Partial<Round> = {}): Round {
  const figures = { members: 200_000, claims: 100_000, ballots: 100_000 };
  return { number: 1, stage, put: true, put_at: 1, contests: [contest], can_vote: true, ...figures, ...more };
}

/** Opens a page whose desk gives one state, and then nothing new. It returns the orders that the page has sent. */
async function open(content: string, rounds: Round[]) {
  const page = await browser.newPage({ viewport: { width: 1280, height: 720 } });
  const groups = [{ name: MARKUP, lost: true, omitted: false, may_omit: true }];
  const meeting: Meeting = { title: MARKUP, fingerprint: "AAAA", insecure: false, groups, rounds, adjourned: false };
  const orders: [string, unknown][] = [];
  await page.route("**/*", async (route) => {
    const { pathname, search } = new URL(route.request().url());
    const headers = { "Hustings-State": "seen", "Hustings-Time": String(Date.now()) };
    if (route.request().method() === "POST") orders.push([pathname, route.request().postDataJSON()]);
    if (pathname === "/") await route.fulfill({ contentType: "text/html", body: content });
    else if (search !== "?after=seen") await route.fulfill({ headers, json: meeting });
  });
  await page.goto("http://127.0.0.1/");
  await page.getByRole("heading", { level: 1, name: MARKUP }).waitFor();
  return { page, orders };
}

test("the hall's screen fits 1280 by 720, and says so if it has left anything out", async () => {
  const counting = { closes_at: Date.now() + 100_000, can_vote: false, omitted: [MARKUP] };
  const cases: [rounds: Round[], words: string, isCut: boolean][] = [
    [[], "Welcome", false],
    [[round("open", motion, counting)], "Closing in", false],
    [[round("open", { ...motion, text: "That it be so. ".repeat(60) })], "That it be so.", false],
    [[round("open", { ...motion, text: "That it be so. ".repeat(1300) })], "The whole wording is on your phone.", true],
    [[round("counting", election)], "The whole wording is on your phone.", true],
    [[round("verified", { ...election, title: "Committee", outcome })], "The minutes give the other 92.", false],
    [[round("void", motion, { reason: MARKUP })], "This vote has no result.", false],
  ];
  for (const [rounds, words, isCut] of cases) {
    const { page } = await open(screenPage, rounds);
    await page.getByText(words).waitFor();
    const spilling = await page.$$eval("html, main, aside, .fitted", (all) =>
      all
        .filter((e) => e.scrollHeight > e.clientHeight || e.scrollWidth > e.clientWidth)
        .map((e) => e.getAttribute("class")),
    );
    assert.deepEqual(spilling, isCut ? ["fitted"] : [], words);
    assert.equal(await page.locator("img, b").count(), 0);
    await audit(page, words);
    await page.close();
  }
});

test("a run-off is put by keyboard, and Enter in a field puts nothing", async () => {
  const earlier = round("verified", { ...election, title: "Treasurer", candidates: ["Ada", "Ben", "Cleo"], outcome });
  const { page, orders } = await open(chairPage, [earlier, round("open", motion, { number: 2, put_at: 2 })]);
  await page.getByText("No quorum is present").waitFor();
  await audit(page, "the chair's page");
  await page.getByRole("button", { name: "Write a run-off between Ada and Ben" }).press("Enter");
  await page.keyboard.press("Enter");
  await page.reload();
  assert.deepEqual(orders, []);
  const sent = page.waitForResponse("**/put");
  await page.getByRole("button", { name: "Put to the vote" }).press("Enter");
  await sent;
  const question = { rule: "approval", title: "Run-off: Treasurer", seats: 1, candidates: ["Ada", "Ben"] };
  assert.deepEqual(orders, [["/put", { questions: [question] }]]);
  await page.getByRole("button", { name: "Make it void" }).press("Enter");
  await audit(page, "a question");
  assert.equal(await page.locator("img, b").count(), 0);
});

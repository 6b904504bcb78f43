/**
 * One election with classes, weights, a withdrawal, corrections, changes to the roll, a special majority, a quorum, an
 * unfilled seat and a casual vacancy. It is run with the guides' commands, and its members vote through the page:
 *
 *   member     weight  board     council  auditor  merger
 *   north-1    1       Dee, Ann  Eve      Fay      Against   casts before Dee withdraws
 *   south-1    1       Ben                Fay      Against   had Dee first, and is still marking when she withdraws
 *   society-1  3       Cai                Gil      For
 *   late-1     1       Ben                Fay      Abstain   joins during the poll
 *
 * The board page and the declaration must both give this count, which no program made:
 *
 * Board. Without Dee, Ann has 1, Ben 2 and Cai 3. The quota is 6/3 + 1 = 3, so Cai is elected with no surplus. Ann is
 * excluded, her paper goes nowhere, and Ben takes the other seat. If Ben leaves, Ann takes it.
 * Council. Eve is the one candidate for two seats.
 * Auditor. Fay and Gil have 3 each, so a lot decides.
 * Merger. Two thirds of the 5 votes for and against is 4, and it has 3. Four members took part, which is the quorum.
 */
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, test } from "node:test";
import { pathToFileURL } from "node:url";
import type { Locator, Page } from "playwright-core";
import { readLink } from "../client/link.ts";
import { en } from "../locale/board/texts.ts";
import { utf8 } from "../protocol/bytes.ts";
import { parseCode } from "../protocol/code.ts";
import { generate } from "../protocol/lists.ts";
import { at } from "../protocol/lists.ts";
import { loadElection, type Manifest } from "../protocol/manifest.ts";
import {
  answer,
  cast,
  checkCodeOf,
  comeBack,
  device,
  giveCheckCode,
  heading,
  launch,
  PHONE,
  press,
  program,
  shows,
} from "./browser.ts";
import { day, startClub } from "./club.ts";
import { hustings } from "./cluster.ts";
import { ENGINES, until } from "./engines.ts";
import { inspect, violations } from "./inspect.ts";

const browser = await launch();

async function picture(letter: string, hue: number): Promise<Buffer> {
  const page = await browser.newPage({ viewport: { width: 96, height: 96 } });
  const style = `margin: 0; background: hsl(${hue} 45% 45%); color: white; font: 60px/96px serif; text-align: center`;
  await page.setContent(`<body style="${style}">${letter}</body>`);
  return page.screenshot().finally(() => page.close());
}

const NAMES = ["Ann", "Ben", "Cai", "Dee"];
const photos = await Promise.all(NAMES.map((name, i) => picture(name.charAt(0), 80 * i)));
const HEADINGS = "id,name,address,class\n";
const members = (prefix: string, count: number, kind = prefix) =>
  generate(count, (i) => `${prefix}-${i + 1},Member ${prefix} ${i + 1},${i + 1} ${prefix} Street,${kind}\n`).join("");

const MEMBERS = HEADINGS + members("north", 20) + members("south", 4, "constructor") + members("society", 2);

const club = await startClub({
  "members.csv": MEMBERS,
  "late.csv": MEMBERS.replace(/south-2,.*\n/, "") + members("late", 1, "constructor"),
  "logo.png": await picture("H", 200),
  ...Object.fromEntries(photos.map((photo, i) => [`${i}.png`, photo])),
  "election.toml": `version = 2
title = "Harbourline Federation"
language = "en"
introduction = "Every member has a say in who runs the federation."
logo = "logo.png"
opens = "${day(0)}"
closes = "${day(3)}"
closes_by_hand = true
grace = "4s"
class = [
  { id = "north", title = "Northern region" },
  { id = "constructor", title = "Southern region" }, # Every object in JavaScript has a property of this name.
  { id = "society", title = "Member societies", weight = 3, open_votes = true },
]

[[contest]]
id = "board"
rule = "scottish-stv"
title = "Board of directors"
seats = 2
shuffle = true
candidate = [${NAMES.map((name, i) => `{ name = "${name}", photo = "${i}.png", statement = "Vote for ${name}." }`).join()}]

[[contest]]
id = "council"
rule = "approval"
title = "Northern council"
seats = 2
classes = ["north"]
candidate = [{ name = "Eve" }]

[[contest]]
id = "auditor"
rule = "approval"
title = "Auditor"
seats = 1
candidate = [{ name = "Fay" }, { name = "Gil" }]

[[contest]]
id = "merger"
rule = "motion"
title = "The merger"
text = "That the federation merge on 1 June."
majority = "2/3"
quorum = 4

[mail.en]
subject = "Have your say: {title} (member {member})"
`,
});
after(() => Promise.all([browser.close(), club.stop()]));
await club.officer("correct", "merger", "--text", "That the federation merge on 1 July.");

async function arrive(member: string, link?: string): Promise<Page> {
  const page = await (await device(browser)).open(link ?? (await club.link(member)));
  await heading(page, en.startTitle);
  return page;
}

const choose = (page: Page, name: string) => page.getByRole("button", { name, exact: true }).click();
const says = (page: Page, text: string) => page.getByText(text).filter({ visible: true }).first().waitFor();

async function chooseAuditor(page: Page, name: string) {
  await press(page, "next");
  await page.getByRole("checkbox", { name }).check();
  await press(page, "next");
}

async function markRest(page: Page, auditor: string, option: string) {
  await chooseAuditor(page, auditor);
  await page.getByRole("radio", { name: option }).check();
  await press(page, "toReview");
}

test("a member sees their own class's contests, with the logo, the introduction and the photographs", async () => {
  const [context, link] = [await device(browser), await club.link("north-1")];
  const { logo = "", contests } = (await (await fetch(new URL("manifest", link))).json()) as Manifest;
  const hashes = [logo, ...(at(contests, 0).candidates ?? []).flatMap(({ photo }) => photo ?? [])];
  const asked: string[] = [];
  context.on("request", (request) => asked.push(...hashes.filter((hash) => request.url().includes(hash))));
  await context.route(`**/file/${hashes[2]}`, (route) => answer(route, at(photos, 0)));
  await context.route(`**/file/${hashes[3]}`, (route) => route.abort(), { times: 1 });
  await context.route(`**/file/${hashes[4]}`, (route) => answer(route, { code: "busy" }, 503), { times: 1 });
  const page = await context.open(link);
  await heading(page, en.startTitle);
  assert.deepEqual(await page.locator(".agenda li").allInnerTexts(), [
    "Board of directors",
    "Northern council",
    "Auditor",
    "The merger",
  ]);
  await says(page, "Every member has a say");
  await says(page, "Northern region");
  assert.equal(await page.getByText(en.openVotesTitle).count(), 0);

  await press(page, "start");
  await page.waitForFunction(() => [...document.images].filter((image) => image.naturalWidth === 96).length === 4);
  assert.equal(await page.getByRole("button", { name: "Ben" }).locator("img").count(), 0, "a wrong image is not shown");
  const twiceEach = [0, 1, 2, 3, 3, 4, 4].map((i) => hashes[i]);
  assert.deepEqual(asked, twiceEach, "a drop or a busy host is tried again, and the order is not the screen's");

  for (const name of ["Dee", "Ann"]) await choose(page, name);
  await press(page, "next");
  await page.getByRole("checkbox", { name: "Eve" }).check();
  await markRest(page, "Fay", "Against");
  await cast(page);
});

test("a withdrawal and a correction reach a member who is marking", async () => {
  const page = await arrive("south-1");
  assert.deepEqual(await page.locator(".agenda li").allInnerTexts(), ["Board of directors", "Auditor", "The merger"]);
  await press(page, "start");
  for (const name of ["Dee", "Ben"]) await choose(page, name);
  await club.officer("withdraw", "board", "4");
  await club.officer("correct", "board", "3", "--name", "Cai Pryce");
  await assert.rejects(club.officer("correct", "merger", "--text", "That we stay apart."), /cannot be reworded/);
  await comeBack(page);
  await page.getByRole("alertdialog").getByText("Withdrawn from “Board of directors”: Dee.").waitFor();
  await inspect(page, "changed");
  await press(page, "changedRead");
  await says(page, `${en.corrected} Cai`);
  assert.deepEqual((await page.locator(".pick").allInnerTexts()).sort(), ["Ann", "Ben", "Cai Pryce"]);
  await page.getByRole("button", { name: "Ben, choice 1" }).waitFor();
  await inspect(page, "withdrawal");

  await chooseAuditor(page, "Fay");
  await says(page, "merge on 1 July");
  await says(page, `${en.corrected} That the federation merge on 1 June.`);
  await says(page, "at least 2/3 of the votes");
  await inspect(page, "corrected-motion");
  await page.getByRole("radio", { name: "Against" }).check();
  await press(page, "toReview");
  assert.deepEqual(await page.locator(".marked .name").allInnerTexts(), ["Ben", "Fay", "Against"]);
  await says(page, `${en.corrected} That the federation merge on 1 June.`);
  await inspect(page, "corrected-review");
  await cast(page);
});

test("a member is told of their weight and of an open box, and another device checks their vote and its class", async () => {
  const link = await club.link("society-1");
  const page = await arrive("society-1", link);
  await says(page, "a weight of 3 votes");
  await shows(page, "openVotesTitle");
  await inspect(page, "weighted");
  await press(page, "start");
  await choose(page, "Cai Pryce");
  await markRest(page, "Gil", "For");
  await shows(page, "openVotesTitle");
  await cast(page);
  const election = loadElection(utf8(await (await fetch(`${club.url}/manifest`)).text()));
  const { slot } = parseCode(election, at(readLink(link).codes, 0));
  const code = await checkCodeOf(page);
  async function check(memberClass: number) {
    const checker = await (await device(browser)).open(`${club.url}/#s=${slot}&k=${memberClass}`);
    await giveCheckCode(checker, code);
    return checker;
  }
  const checker = await check(2);
  await says(checker, "Cai Pryce");
  assert.deepEqual(await checker.locator(".marked .name > bdi").allInnerTexts(), ["Cai Pryce", "Gil", "For"]);
  assert.equal(await checker.getByText("Northern council").count(), 0);
  // This is what a southern member would see, if their page had cast their choices for their slot in another class.
  await shows(await check(1), "checkFailedTitle");
});

test("a member who joins during the poll can vote, and one who is struck out cannot", async () => {
  const struck = await club.link("south-2");
  await club.roll("import", "../late.csv", "--strike", "1", "--yes");
  await club.roll("publish");
  await club.officer("amend");
  await heading(await (await device(browser)).open(struck), en.notOnRollTitle);
  const slow = await device(browser);
  await slow.route("**/chunk/*", () => undefined); // No image ever comes, and the vote does not wait for one.
  const page = await slow.open(await club.link("late-1"));
  await press(page, "start");
  await choose(page, "Ben");
  await markRest(page, "Fay", "Abstain");
  await cast(page);
});

test("a member whose ballot proves that credentials were forged is told so, and is not told that it is saved", async () => {
  const page = await arrive("south-3");
  await page.route("**/ballot", (route) => answer(route, { code: "excess" }, 403));
  await press(page, "start");
  await choose(page, "Ann");
  await markRest(page, "Gil", "For");
  await press(page, "cast");
  await heading(page, en.forgedTitle);
  await inspect(page, "excess");
  await page.close();
});

test("Firefox and WebKit show the logo too", async (t) => {
  for (const name of ["Firefox", "WebKit"] as const) {
    t.diagnostic(name);
    const engine = await ENGINES[name]();
    try {
      await engine.reopen(club.url);
      await until("the logo", () => engine.evaluate(`document.querySelector(".logo img")?.naturalWidth === 96`));
    } finally {
      await engine.quit();
    }
  }
});

const squeezed = async (locator: Locator) => (await locator.innerText()).replace(/\s+/g, " ");
const longDay = (offset: number) =>
  new Date(day(offset)).toLocaleDateString("en-GB", { dateStyle: "long", timeZone: "UTC" });

/** The winner of the lot, on whom the board page and the declaration must agree. */
let auditor = "";

test("the board explains the result, and shows only what was signed", async () => {
  for (const offset of [4, 5]) await club.officer("extend", "--until", day(offset));
  await club.officer("stop");
  await club.says("Ctrl-C");
  const context = await device(browser, { timezoneId: "UTC" });
  const page = await context.open(`${club.url}/board`);
  await shows(page, "resultSigned");
  const text = (title: string) =>
    squeezed(page.locator(".card", { has: page.getByRole("heading", { name: title, exact: true }) }));
  assert.match(
    await text(en.result),
    /Northern region 1 of 20 5\.0% Southern region 2 of 4 50\.0% Member societies Votes each: 3 1 of 2 50\.0%/,
  );
  assert.match(
    await text("Board of directors"),
    /Elected, in this order Cai Pryce Ben .* passed over in the count: Dee\..*Valid votes: 6\. The quota is 3/,
  );
  assert.match(
    await text("Board of directors"),
    /Cai Pryce Elected 3 Ben 2 Ann 1 Dee Withdrawn 0 Not passed on 0 All valid votes 6/,
  );
  await press(page, "lastStage");
  assert.match(
    await text("Board of directors"),
    /Elected below the quota, .*: Ben\..* Not passed on \S*1 1 All valid votes 6/,
  );
  assert.match(
    await text("Northern council"),
    /Elected Eve .*for want of candidates: 1\..*Open only to: Northern region\./,
  );
  auditor =
    /Elected (Fay|Gil) \(by lot\) .*Fay and Gil were tied, .* A lot, .* chose \1\./.exec(await text("Auditor"))?.[1] ??
    assert.fail();
  assert.match(
    await text("The merger"),
    /1 July\. .*1 June\. The motion is lost .*at least 2\/3 .*needed 4 votes, and it had 3 \(60%\)\. Enough members took part.* Margin, in ballots: at least 1\./,
  );
  assert.match(
    await text(en.changesTitle),
    /(Voting was extended to .*){2}added: 1\. Members struck out: 1\. Withdrawn from “Board of directors”: Dee\. .*Cai Pryce .*It was: Cai/,
  );
  assert.doesNotMatch(await page.locator("main").innerText(), /NaN/);
  await press(page, "verifyHere");
  await shows(page, "verifyGood");
  await inspect(page, "board-classes");

  // One replica's word on forgery is a warning, and hides nothing that was signed.
  const status = (await (await fetch(`${club.url}/status`)).json()) as object;
  await page.route("**/status?*", (route) => answer(route, { ...status, excess: 1 }));
  await shows(page, "forgedReportTitle");
  await shows(page, "resultSigned");

  const signed = await (await fetch(`${club.url}/result`)).text();
  const changed = signed.replace(`"elected":[3]`, `"elected":[1]`);
  assert.notEqual(changed, signed);
  await context.route("**/result?*", (route) => answer(route, changed));
  const deceived = await context.open(`${club.url}/board`);
  for (let tries = 0; tries < 2; tries++) await deceived.waitForRequest("**/result?*");
  assert.equal(await deceived.getByText(en.resultSigned).count(), 0);
  await context.close();
});

test("the declaration gives the same count, fits a phone, and names the election on every printed page", async () => {
  const page = await (await device(browser)).open(pathToFileURL(club.path("results/report.html")).href);
  const text = await squeezed(page.locator("main"));
  for (const expected of [
    /Ballots: 4\. Members: 26\./,
    /Northern region 1 20 1 5\.0% Southern region 1 4 2 50\.0% Member societies .*not be secret 3 2 1 50\.0%/,
    /Board of directors Elected: Cai Pryce; Ben \(in order of election\) Northern council Elected: Eve/,
    /Dee withdrew.* Quota: 3\..* with 6 votes after weighting.* 1 added and 1 struck/,
    /Ann 1 0 excluded Ben 2 2 elected Cai Pryce 3 elected 3 .*Non-transferable 0 1/,
    /for want of candidates: 1 of 2/,
    new RegExp(`Auditor Elected: ${auditor} \\(by lot\\)`),
    /Majority NOT met: 3 of 5 votes were for, and 4 were needed\. Quorum met: 4 of 26 members took part, and 4 were needed/,
    /from “That the federation merge on 1 June\.” to.* from “Cai” to “Cai Pryce”/,
    new RegExp(`Extended to ${longDay(4)}.* Extended to ${longDay(5)}.* Ended by hand`),
  ]) {
    assert.match(text, expected);
  }
  assert.ok((await page.evaluate(() => document.documentElement.scrollWidth)) <= PHONE.width);
  assert.deepEqual(await violations(page), []);

  const fingerprint = await page.locator("code").first().innerText();
  const sheets = execFileSync(program("pdftotext", "PDFTOTEXT"), ["-", "-"], {
    input: await page.pdf(),
    encoding: "utf8",
  })
    .split("\f")
    .slice(0, -1);
  assert.ok(sheets.length > 1);
  for (const [i, sheet] of sheets.entries()) {
    for (const words of ["Harbourline Federation", fingerprint, `Page ${i + 1} of ${sheets.length}`]) {
      assert.ok(sheet.includes(words), `page ${i + 1} lacks ${words}`);
    }
  }

  const recount = await hustings("recount", club.path("record"), "board", "--without", "2", "--election", fingerprint);
  assert.match(recount, /Ann takes the seat of Ben\./);
});

/**
 * An election of many constituencies, made from a spreadsheet: a member votes in their own, and then finds its result.
 * CONSTITUENCIES=1500 runs it at the size of a large church.
 */
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { pathToFileURL } from "node:url";
import type { Page } from "playwright-core";
import { en } from "../locale/board/texts.ts";
import { en as voting } from "../locale/en.ts";
import { at, generate } from "../protocol/lists.ts";
import { answer, cast, device, launch, press, shows } from "./browser.ts";
import { day, startClub } from "./club.ts";
import { until } from "./engines.ts";
import { audit } from "./inspect.ts";
import { startMail } from "./mail.ts";
import { REGISTRARS, Three } from "./three.ts";

const PARISHES = Number(process.env["CONSTITUENCIES"] ?? 24);

const [browser, mail] = await Promise.all([launch(), startMail()]);
after(async () => {
  await browser.close();
  mail.stop();
});

const BALLOT = `
[[contest]]
id = "rules"
rule = "motion"
title = "New rules"

[constituencies]
file = "constituencies.csv"
members = "../members.csv"
columns = ["Parish", "Diocese"]
`;
const parish = (i: number) =>
  `Parish,St Éloi ${i},Council,approval,1,Ada ${i}\nParish,St Éloi ${i},Council,,,=Ben ${i}\n`;
const SHEET = `level,constituency,contest,rule,seats,name\n${generate(PARISHES, parish).join("")}Diocese,Ely,Roof,motion\nDiocese,York\n`;

// Member 12 is one of the 20 in parish 12, which is in Ely. Parish 13 has only member 13.
const member = (i: number, of = i) => `m${i},Member ${i},m${i}@example.org,st éloi ${of},${of % 2 ? "York" : "Ely"}\n`;
const MEMBERS = [
  "id,name,email,Parish,Diocese\n",
  ...generate(PARISHES, (i) => member(i)),
  ...generate(19, (i) => member(PARISHES + i, 12)),
].join("");

const text = async (page: Page) => (await page.locator("main").innerText()).replace(/\s+/g, " ");

/** Votes as member 12, who is shown their own contests and no warning. */
async function vote(page: Page) {
  await press(page, "start");
  await page.getByRole("radio", { name: "For" }).check();
  await press(page, "next");
  await page.getByRole("checkbox", { name: "=Ben 12" }).check();
  await press(page, "next");
  await page.getByRole("radio", { name: "Against" }).check();
  await press(page, "toReview");
  await page.getByRole("button", { name: voting.cast, exact: true }).waitFor();
  const shown = new Set((await text(page)).match(/St Éloi \d+|Ely: Roof|may not be secret/g));
  assert.deepEqual(shown, new Set(["St Éloi 12", "Ely: Roof"]));
  await cast(page);
}

async function find(page: Page, typed: string, name: string) {
  await page.getByLabel(en.searchLabel).fill(typed);
  await page.getByRole("button", { name, exact: true }).click();
}

test("three parties hold it, and a member finds their result", async (t) => {
  const three = new Three();
  t.after(() => three.stop());
  await three.run("officer", "init", "--layout", "three");
  const parties = three
    .read("officer/election.toml")
    .replace(/^\[\[contest]].*/ms, "")
    .replace(/^opens = .*/m, `opens = "${day(0)}"`)
    .replace("closes_by_hand = false", "closes_by_hand = true\nopen_votes = true")
    .replace('grace = "5m"', 'grace = "1s"')
    .replaceAll('"Your ', '"');
  three.write("officer/election.toml", parties + BALLOT);
  three.write("officer/constituencies.csv", SHEET);
  three.write("members.csv", MEMBERS);
  const { fingerprint, replica } = await three.setUp();
  for (const party of REGISTRARS) await three.run(party, "roll", "send", "--rate", "1000", ...mail.flags);
  await three.run("officer", "officer", "open", "--wait", "2m");
  await until("the opening", async () => (await fetch(`${replica}/can-vote`)).ok);

  const context = await device(browser);
  const links = mail.linksTo("m12@example.org");
  const page = await context.open(at(links, 0));
  await page.getByLabel("Voting code 2").or(page.getByLabel("Voting code 1")).first().waitFor({ state: "attached" });
  await page.goto(at(links, 1));
  await vote(page);
  await three.run("officer", "officer", "stop");

  const asked: string[] = [];
  context.on("request", (request) => asked.push(...(/\/result\b.*?(?=\?|$)/.exec(request.url()) ?? [])));
  const board = await context.open(`${replica}/board#e=${fingerprint}`);
  await find(board, "eloi 12", "St Éloi 12");
  await shows(board, "searchProved");
  await board.getByRole("heading", { name: "New rules" }).waitFor();
  assert.match(await text(board), /Turnout 5(\.0)?% \D+ 1 \D+ 20 St Éloi 12: Council Elected =Ben 12 /i);
  assert.deepEqual(new Set(asked), new Set(["/result/0", "/result/1", "/result/14"]));
  await audit(board, "a constituency's result");
  await find(board, "13", "St Éloi 13");
  await board.getByText(/Ada 13 and =Ben 13/).waitFor();
  assert.doesNotMatch(await text(board), /Elected/);

  // Every replica now gives another parish's signed result in place of the one that is asked for.
  const other = await (await fetch(`${replica}/result/14`)).text();
  await context.route(/\/result\/16\b/, (route) => answer(route, other));
  await find(board, "14", "St Éloi 14");
  await shows(board, "searchFailed");
  assert.doesNotMatch(await text(board), /=Ben/);

  await three.run("officer", "results", replica);
  const report = await context.open(pathToFileURL(join(three.dir, "officer/results/report.html")).href);
  await report.getByRole("link", { name: "St Éloi 12: Council" }).click();
  await report.getByRole("heading", { level: 1, name: "St Éloi 12" }).waitFor();
  assert.match(await text(report), /Ballots: 1\. Members: 20\. .*Elected: =Ben 12.*signature and date/);
  assert.doesNotMatch(await text(report), /New rules|Ada 13|may not be secret/);
});

test("a club holds it, warns the member of a small constituency, and lists every result", async (t) => {
  const times = `opens = "${day(0)}"\ncloses = "${day(3)}"\ncloses_by_hand = true\ngrace = "1s"`;
  const file = `version = 6\ntitle = "Church"\nopen_votes = true\n${times}\n${BALLOT}`;
  const club = await startClub({ "election.toml": file, "constituencies.csv": SHEET, "members.csv": MEMBERS });
  t.after(() => club.stop());
  const page = await (await device(browser)).open(await club.link("m13"));
  await shows(page, "openVotesTitle");
  await press(page, "start");
  await page.getByRole("radio", { name: "For" }).check();
  await press(page, "toReview");
  await page.getByLabel(voting.blankConfirm).check();
  await cast(page);
  await club.officer("withdraw", "st-eloi-2-council", "1");
  await club.vote("m12", "--mark", "st-eloi-12-council=2", "--mark", "ely-roof=For", "--mark", "rules=For");
  await club.officer("stop");
  await club.says("Ctrl-C");
  const rows = readFileSync(club.path("results/constituency-results.csv"), "utf8").trim().split("\r\n");
  assert.equal(rows.length, 1 + 2 * PARISHES + 3);
  for (const row of [
    "St Éloi 2,constituencies/3.html,st-eloi-2-council,St Éloi 2: Council,1,1,0,0,0,1,Ada 2,0,withdrawn,Elected: =Ben 2",
    "St Éloi 12,constituencies/13.html,st-eloi-12-council,St Éloi 12: Council,1,20,1,0,0,2,'=Ben 12,1,elected,Elected: =Ben 12",
    'St Éloi 13,constituencies/14.html,st-eloi-13-council,St Éloi 13: Council,1,1,0,1,0,1,Ada 13,0,tied,"Tied for 1 seat, and undecided: Ada 13; =Ben 13"',
  ]) {
    assert.ok(rows.includes(row), `${row} is not among\n${rows.slice(0, 30).join("\n")}`);
  }
});

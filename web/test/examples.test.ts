/**
 * The example elections of docs/examples, each held as a club, from a browser's vote to a verified declaration. One
 * member of each votes on the page, and the others with the command. No program made the counts that are expected.
 */
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, describe, test, type TestContext } from "node:test";
import { pathToFileURL } from "node:url";
import type { Page } from "playwright-core";
import { en } from "../locale/board/texts.ts";
import { generate } from "../protocol/lists.ts";
import { cast, device, heading, launch, press, shows } from "./browser.ts";
import { day, startClub } from "./club.ts";
import { inspect } from "./inspect.ts";

const browser = await launch();
after(() => browser.close());

type Club = Awaited<ReturnType<typeof startClub>>;

const rows = (prefix: string, suffix = "") =>
  generate(20, (i) => `${prefix}${i + 1},Member ${prefix}${i + 1},${i + 1} ${prefix} Street${suffix}\n`).join("");

/** Opens an example's poll now, with no hold on its result, and with `more` at the end of its file. */
async function open(t: TestContext, example: string, members: string, more = ""): Promise<Club> {
  const file = readFileSync(new URL(`../../docs/examples/${example}.toml`, import.meta.url), "utf8")
    .replace(/^opens = .*/m, `opens = "${day(0)}"`)
    .replace(/^hold_result_until = .*/m, "")
    .replace(/^closes = .*/m, `closes = "${day(3)}"\ncloses_by_hand = true\ngrace = "2s"`);
  const club = await startClub({ "election.toml": file + more, "members.csv": members });
  t.after(() => club.stop());
  return club;
}

async function arrive(club: Club, member: string): Promise<Page> {
  const page = await (await device(browser)).open(await club.link(member));
  await press(page, "start");
  return page;
}

/** Votes with the command, for each member with their marks. */
async function voteAll(club: Club, votes: Record<string, string>): Promise<void> {
  for (const [member, marks] of Object.entries(votes)) {
    await club.vote(member, ...marks.split(" ").flatMap((mark) => ["--mark", mark]));
  }
}

const text = async (page: Page) => (await page.locator("main").innerText()).replace(/\s+/g, " ");
const choose = (page: Page, name: string) => page.getByRole("button", { name, exact: true }).click();

/** Ends the poll, has the second checker verify it on the board page, and returns that page's text and the declaration's. */
async function declare(club: Club, screen?: string): Promise<{ board: string; declaration: string }> {
  await club.officer("stop");
  await club.says("Ctrl-C");
  const context = await device(browser);
  const page = await context.open(`${club.url}/board`);
  await shows(page, "resultSigned");
  await press(page, "verifyHere");
  await shows(page, "verifyGood");
  if (screen) await inspect(page, screen);
  const declaration = await context.open(pathToFileURL(club.path("results/report.html")).href);
  return { board: await text(page), declaration: await text(declaration) };
}

void describe("examples", { concurrency: true }, () => {
  // Alder has 3 and Cedar 2, against a quota of 1.25. Birch would take the third seat with Alder's surplus, but the one
  // employee's seat is Alder's, and of those under 30 only Hazel is no employee. £1 and £10 have two votes each.
  test("a co-operative with a reserved seat", async (t) => {
    const club = await open(t, "consumer-co-operative", `id,name,address\n${rows("m")}`);
    const others = voteAll(club, {
      m2: "board=1,2 share=1",
      m3: "board=1,2 share=2",
      m4: "board=3 share=2",
      m5: "board=3 share=3",
    });
    const page = await arrive(club, "m1");
    await page.getByText(en.howCounted).first().click();
    assert.match(
      await text(page),
      /Seats reserved for “Under 30”: 1\. The most seats that “Employee” may have: 1\..* Fir Under 30 Employee .*Meek’s/,
    );
    for (const name of ["Alder", "Birch"]) await choose(page, name);
    await page.getByRole("radio", { name: "£1", exact: true }).check();
    await inspect(page, "reserved-seat");
    assert.doesNotMatch(await page.locator(".part").last().innerText(), /candidate|seat|winner/i);
    await press(page, "toReview");
    await cast(page);
    await others;

    const { board, declaration } = await declare(club, "board-co-operative");
    assert.match(
      board,
      /Elected, in this order Alder Cedar Hazel .*the winners would have been Alder, Birch and Cedar\./,
    );
    assert.match(board, /The count ended in a tie\. Tied: £1 and £10\./);
    assert.match(declaration, /Elected: Alder; Cedar; Hazel/);
    assert.doesNotMatch(declaration, /Elected: £/);
  });

  // Alder wins the north by 2 to 1, and the south re-opens nominations by 2 to 0. Without Alder, the national seats go to
  // Elm with 3 and Cedar with 2, against a quota of 1.67.
  test("a union with linked contests", async (t) => {
    const more = `
[[contest]]
id = "venue"
rule = "scottish-stv"
title = "Conference venue"
most_marks = 2
option = [{ name = "Hull" }, { name = "Leith" }, { name = "Cardiff" }]
${generate(3, (i) => `[[contest]]\nid = "m${i}"\nrule = "motion"\ntitle = "Motion ${i + 1}"\ntext = "See https://union.example/${i}."\n`).join("")}`;
    const club = await open(t, "union", `id,name,address,class\n${rows("n", ",north")}${rows("s", ",south")}`, more);
    const others = voteAll(club, {
      n1: "north=1 national=1,3 auditors=1,2",
      n2: "north=1 national=1,3 auditors=1,2",
      n3: "north=2 national=2 auditors=1,3",
      s2: "south=2 national=2 auditors=1,2",
    });
    const page = await arrive(club, "s1");
    await heading(page, "Southern seat");
    assert.deepEqual(await page.locator(".pick").allInnerTexts(), ["Cedar", en.reopen]);
    await choose(page, en.reopen);
    await inspect(page, "reopen");
    await press(page, "next");
    await page.getByText("Anyone who is elected in “Northern seat” is passed over here.").waitFor();
    for (const name of ["Alder", "Elm"]) await choose(page, name);
    await press(page, "next");

    // Too few marks stop the member here, and also at the review, which the phone's Back and Forward can reach.
    const auditor = (name: string) => page.getByRole("checkbox", { name });
    await auditor("Hazel").check();
    await press(page, "next");
    await shows(page, "tooFew");
    await inspect(page, "too-few");
    await auditor("Larch").check();
    await press(page, "next");

    for (const name of ["Leith", "Hull", "Cardiff"]) await choose(page, name);
    await shows(page, "tooMany");
    await press(page, "next");

    await heading(page, en.motionsTitle);
    for (const [i, name] of ["For", "Against", "For"].entries()) await page.getByRole("radio", { name }).nth(i).check();
    const link = page.getByRole("link", { name: "https://union.example/1" });
    assert.equal(await link.getAttribute("rel"), "noopener noreferrer");
    await inspect(page, "motions");
    await press(page, "toReview");

    await choose(page, "Change: Lay auditors");
    await auditor("Larch").uncheck();
    await page.goBack();
    await heading(page, en.reviewTitle);
    await shows(page, "tooFew");
    assert.equal(await page.getByRole("button", { name: en.cast }).count(), 0);
    await page.goForward();
    await auditor("Larch").check();
    await press(page, "backToReview");
    await cast(page);
    await others;

    const { board, declaration } = await declare(club, "board-union");
    for (const expected of [
      /Northern seat Elected Alder /,
      /Southern seat Nobody is elected\. .*nominations are re-opened: 1\./,
      /National seats Elected, in this order Elm Cedar .*passed over in this count: Alder\..* It starts at 1\.67,/,
      /Lay auditors Elected Hazel Larch /,
      /Conference venue Chosen Leith /,
      /Motion 1 \S+ \S+ The motion is carried .*Motion 2 \S+ \S+ The motion is lost .*Motion 3 \S+ \S+ The motion is carried/,
    ]) {
      assert.match(board, expected);
    }
    assert.match(declaration, /Northern seat Elected: Alder .*National seats Elected: Elm; Cedar/);
  });

  // Cedar is recommended, but has withdrawn. The member answers one motion by hand, and the quick vote does the rest.
  // Two others leave both motions to the chair, who directs only the first.
  test("a building society with proxies and a quick vote", async (t) => {
    const club = await open(t, "building-society", `id,name,address\n${rows("m")}`);
    await club.officer("withdraw", "directors", "3");
    const page = await arrive(club, "m1");
    await page.getByRole("radio", { name: "Against" }).last().check();
    await inspect(page, "quick-vote");
    const posted: string[] = [];
    page.on("request", (request) => request.method() !== "GET" && posted.push(request.url()));
    await press(page, "quickDo");
    await page.getByRole("button", { name: en.cast }).waitFor();
    assert.deepEqual(await page.locator(".marked .name").allInnerTexts(), ["For", "Against", "Alder"]);
    assert.deepEqual(posted, []);
    await cast(page);

    const proxy = await arrive(club, "m2");
    await proxy.getByText(en.chairHelp).first().waitFor();
    for (const answer of await proxy.getByRole("radio", { name: en.chairDecides }).all()) await answer.check();
    await press(proxy, "next");
    await press(proxy, "toReview");
    await proxy.getByLabel(en.blankConfirm).check();
    await cast(proxy);
    await voteAll(club, { m3: "accounts=4 rules=4", m4: "accounts=2", m5: "accounts=2" });
    await club.chair("direct", "accounts", "for");
    await assert.rejects(club.chair("direct", "accounts", "against"), /already count as For/);

    const { board, declaration } = await declare(club);
    assert.match(board, /chair: 2\. The chair chose “For”.*chair: 2\. The chair gave no direction/);
    assert.match(
      declaration,
      /left 2 votes to the chair, who chose For .* own votes: 1 for, 2 against and 0 abstaining/,
    );
    assert.match(
      board,
      /accounts The motion is carried .*the rules The motion is lost .* Alder Elected 1 Birch Elected 0/,
    );
  });
});

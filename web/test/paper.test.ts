/** A club that takes paper ballots, from its printed letters, through two clerks' pages, to a verified declaration. */
import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { pathToFileURL } from "node:url";
import type { Page } from "playwright-core";
import { en } from "../locale/board/texts.ts";
import { at, generate } from "../protocol/lists.ts";
import { cast, device, launch, press, shows } from "./browser.ts";
import { day, startClub } from "./club.ts";
import { startDesk } from "./desk.ts";
import { inspect } from "./inspect.ts";

const ELECTION = `version = 5
title = "Harbour Club"
opens = "${day(0)}"
closes = "${day(3)}"
closes_by_hand = true
grace = "2s"

[paper]
return_address = "The Scrutineer\\n1 <b>Quay</b> Street"

[[contest]]
id = "board"
rule = "scottish-stv"
title = "Board"
seats = 1
candidate = [{ name = "Alder" }, { name = "Birch" }, { name = "Cedar" }]

[[contest]]
id = "merger"
rule = "motion"
title = "Merger"
quorum = 4
`;

const browser = await launch();
const members = `id,name,address\n${generate(6, (i) => `m${i + 1},Member ${i + 1},${i + 1} Quay\n`).join("")}`;
const club = await startClub({ "election.toml": ELECTION, "members.csv": members });
const desk = await startDesk(club.path(""), "--keys", "keys/registrar");
after(async () => {
  await Promise.all([browser.close(), desk.stop()]);
  await club.stop();
});

const visit = async (url: string) => (await device(browser)).open(url);
const text = async (page: Page) => (await page.locator("main").innerText()).replace(/\s+/g, " ");

/** Returns a member's return code, from the letters that the club printed. */
async function returnCodes(): Promise<(member: number) => string> {
  const file = club.path(`letters/${at(readdirSync(club.path("letters")), 0)}`);
  const page = await visit(pathToFileURL(file).href);
  const papers = new Set(await page.locator(".ballot").evaluateAll((all) => all.map((each) => each.outerHTML)));
  assert.match(await page.locator("body").innerText(), /stop and tell the club.s registrar/);
  assert.equal(papers.size, 1, "a ballot paper shows nothing of its member");
  assert.match(
    await page.locator(".ballot").first().innerText(),
    /Write 1 .*Alder.*Birch.*Cedar.*Merger.*For.*Abstain/s,
  );
  assert.equal(await page.getByText("1 <b>Quay</b> Street").count(), 6);
  const sheets = (await page.pdf()).toString("latin1").match(/\/Type \/Page\b/g);
  assert.equal(sheets?.length, 4 * 6, "the letter, the two envelopes and the paper each have a sheet");
  const names = await page.locator("address bdi").allInnerTexts();
  const codes = await page.locator(".return").allInnerTexts();
  return (member) => at(codes, names.indexOf(`Member ${member}`));
}

async function clerk(name: string, link: string, at = { club, desk }): Promise<Page> {
  const page = await visit(at.desk.url);
  await page.getByLabel("Your password").fill((await at.club.roll("desk", "add", name)).stdout.trim());
  await page.getByRole("button", { name: "Sign in" }).click();
  await page.getByRole("link", { name: link }).click();
  return page;
}

async function enter(page: Page): Promise<string> {
  await Promise.all([page.waitForEvent("load"), page.keyboard.press("Enter")]);
  return text(page);
}

/** Types into whichever field has the focus, as a scanner does. */
async function scan(page: Page, code: string): Promise<string> {
  await page.locator("input:focus").waitFor();
  await page.keyboard.type(code);
  return enter(page);
}

async function key(page: Page, paper: number, ranks: readonly string[], ...crosses: string[]): Promise<string> {
  for (const name of crosses) await page.getByLabel(name).check();
  for (const [i, rank] of ranks.entries()) await page.locator(".rank").nth(i).fill(rank);
  await page.getByLabel("The paper's number").fill(String(paper));
  return enter(page);
}

// Members 1 and 2 vote online for Alder, and against. Member 2 has posted a paper too. Members 3 to 5 vote only on
// paper, for Birch and for the motion, and so decide both contests.
test("paper ballots beside online ones", async () => {
  const code = await returnCodes();
  const ann = await clerk("Ann", "Envelopes");
  for (const member of [2, 3, 4, 5]) assert.match(await scan(ann, code(member)), RegExp(`Write ${member - 1} on the`));
  assert.match(await scan(ann, code(3).toLowerCase()), /already recorded, as envelope 2/);
  assert.match(await scan(ann, code(3).slice(0, 15) + code(6).slice(15)), /typing mistake/);
  await club.roll("reissue", "--cancel-paper", "m6");
  await inspect(ann, "desk-envelopes");

  await club.vote("m1", "--mark", "board=1", "--mark", "merger=2");
  const member = await visit(await club.link("m2"));
  await press(member, "start");
  await member.getByRole("button", { name: "Alder", exact: true }).click();
  await member.getByRole("radio", { name: "Against" }).check();
  await press(member, "toReview");
  await shows(member, "paperToo");
  await cast(member);
  const board = await visit(`${club.url}/board`);
  await shows(board, "papersAwaited");
  await assert.rejects(club.paper("mark", "--out", "envelopes.csv"), /the poll has not closed/);

  await club.officer("stop");
  await club.says("waits for the paper ballots");
  await scan(ann, code(6)); // If the desk has not seen the replacement yet, marking refuses this envelope.
  assert.match((await club.paper("mark", "--out", "envelopes.csv")).stderr, /Envelopes to open: 3\./);
  assert.match(readFileSync(club.path("envelopes.csv"), "utf8"), /^1,set aside,its member has used their code online/m);

  await ann.getByRole("link", { name: "Key papers" }).click();
  const bo = await clerk("Bo", "Key papers");
  assert.match(await key(ann, 1, ["", "1", "2"], "1. For"), /Another clerk must key it too/);
  assert.match(await key(ann, 1, ["", "1", "2"], "1. For"), /Another clerk must key it too/);
  await key(ann, 2, ["2", "1", "2"], "1. For");
  assert.match(await key(ann, 33, ["", "1", ""], "1. For"), /there is no paper 33/);
  await key(ann, 3, ["", "1", ""], "1. For");
  assert.match(await key(bo, 1, ["", "2", "1"], "1. For"), /Board Ann: Birch; Cedar Bo: Cedar; Birch Copy/);
  await inspect(bo, "desk-keying");
  assert.match(await key(bo, 1, ["", "one", "2"], "1. For"), /"2. Birch" is not a number.*one cross.*key 1/);
  assert.match(await key(bo, 1, ["", "1"]), /Paper 1 is done/, "the refused form keeps what was typed");
  assert.match(await key(bo, 2, ["2", "1", "2"], "1. For"), /Paper 2 is done/);
  assert.match(await key(bo, 2, ["1", "", ""], "1. For"), /already agreed on paper 2/);
  await assert.rejects(club.paper("keyed", "--out", "papers.csv"), /such as number 3/);
  assert.match(await key(bo, 3, ["", "1"]), /Paper 3 is done/);
  await bo.getByRole("link", { name: "Papers to finish" }).click();
  await bo.getByText("Agreed by two clerks: 3. Keyed once: 0.").waitFor();
  await club.paper("keyed", "--out", "papers.csv");
  assert.match(readFileSync(club.path("papers.csv"), "utf8"), /^1,,2 3,for\s+2,,2,for\s+3,,2,for\s+$/m);
  await club.officer("papers", "papers.csv");

  await club.says("Ctrl-C");
  await shows(board, "resultSigned");
  await press(board, "verifyHere");
  await board.getByText(/erified in this browser/).waitFor();
  assert.match(await text(board), /Online ballots verified in this browser: 2\..* attested and not verified: 3\./);
  assert.match(await text(board), /Ballots cast 5 Of those, on paper 3 Began to vote online 2/);
  assert.doesNotMatch(await text(board), /Blank ballots/, "that figure leaves out papers");
  await board.locator(`summary:text-is("${en.paperApart}")`).first().click();
  assert.match(
    await text(board),
    /Board Elected Birch .*Paper ballots decided .*Alder 2 online, 0 on paper Birch 0 online, 3 on paper/,
  );
  assert.match(await text(board), /Merger The motion is carried .*Members who took part: 5\./);
  const letter = readFileSync(club.path(`letters/${at(readdirSync(club.path("letters")), 0)}`), "utf8");
  await board.getByLabel(en.code, { exact: true }).fill(/Member 3<.*?<code[^>]*>([^<]+)/s.exec(letter)?.[1] ?? "");
  await board.keyboard.press("Enter");
  await shows(board, "slotOnPaper");
  await inspect(board, "board-paper");
  const declaration = await text(await visit(pathToFileURL(club.path("results/report.html")).href));
  assert.match(declaration, /Ballots: 5, of which 3 on paper\. Members: 6\. Turnout: 83\.3%/);
  assert.match(declaration, /Elected: Birch decided by paper ballots .*online ballots alone would have elected Alder/);
  assert.match(declaration, /On paper attested Alder 2 0 Birch 0 3 Cedar 0 0/);
});

/** Clicks twice in one place, as slowly as a person does. Playwright's own double click is over before a page can load. */
async function doubleClick(page: Page, name: string, gap: number): Promise<void> {
  const loaded = page.waitForEvent("load");
  await page.getByRole("button", { name, exact: true }).hover();
  for (const clickCount of [1, 2]) {
    await page.mouse.down({ clickCount });
    await page.mouse.up({ clickCount });
    await setTimeout(gap);
  }
  await loaded;
}

test("a double click, a second Enter or a reload at the desk changes nothing more", async (t) => {
  const own = await startClub({ "election.toml": ELECTION, "members.csv": members });
  const ownDesk = await startDesk(own.path(""), "--keys", "keys/registrar");
  t.after(async () => {
    await ownDesk.stop();
    await own.stop();
  });
  const ann = await clerk("Ann", "Envelopes", { club: own, desk: ownDesk });
  /** Each step has a tab of its own, so that a late answer to the step before cannot disturb it. */
  const tab = async (path: string) => {
    const page = await ann.context().newPage();
    await page.goto(new URL(path, ownDesk.url).href);
    return page;
  };
  const letters = readFileSync(own.path(`letters/${at(readdirSync(own.path("letters")), 0)}`), "utf8");
  const codes = [...letters.matchAll(/class="return">([^<]+)/g)].map(([, code]) => code ?? "");
  const gaps = [100, 175, 250];

  for (const [i, code] of codes.entries()) {
    const page = await tab("/envelopes");
    await page.getByLabel("Return code").fill(code);
    if (i < gaps.length) {
      // The line is so slow that the first click's answer never comes.
      const sent = new Promise((resolve, reject) => {
        page.route("**/envelopes", (route) => route.fetch().then(resolve), { times: 1 }).catch(reject);
      });
      await Promise.all([doubleClick(page, "Record the envelope", at(gaps, i)), sent]);
    } else {
      await enter(page);
      await page.reload();
    }
    assert.match(await text(page), RegExp(`Write ${i + 1} on the .* has numbered: ${i + 1} `));
  }

  await own.officer("stop");
  await own.says("waits for the paper ballots");
  await own.paper("mark", "--out", "envelopes.csv");
  const keyed = async () => (await (await tab("/unsettled")).locator("td a").allInnerTexts()).join();
  const filled = async (paper: number) => {
    const page = await tab(`/papers?number=${paper}`);
    // The whole form is in sight, and this refusal puts a note above it, so the next paper's button comes in the same place.
    await page.setViewportSize({ width: 1200, height: 1200 });
    await page.locator("input:focus").waitFor();
    assert.match(await enter(page), /nothing is marked/);
    await page.getByRole("alert").evaluate((note) => (note.textContent = "One line."));
    await page.getByLabel("1. For").check();
    return page;
  };
  for (const [i, gap] of gaps.entries()) await doubleClick(await filled(2 * i + 1), "Save the paper", gap);
  assert.equal(await keyed(), "Paper 1,Paper 3,Paper 5");

  for (const [i, gap] of gaps.entries()) {
    const page = await tab("/unsettled");
    await page.getByLabel(`The number ${2 * i + 1} was a slip`).check();
    await doubleClick(page, `There is no paper ${2 * i + 1}`, gap);
    assert.equal(await keyed(), at(["Paper 3,Paper 5", "Paper 5", ""], i));
  }

  const page = await filled(1);
  await enter(page);
  await page.locator("input:focus").waitFor();
  assert.match(await enter(page), /Paper 1 is saved.*nothing is marked for paper 2/);
  await page.getByLabel("The whole paper is blank").check();
  await enter(page);
  await page.reload();
  assert.match(await text(page), /Paper 2 is saved/);
  assert.equal(await keyed(), "Paper 1,Paper 2");
  for (let back = 0; back < 3; back++) {
    await page.goBack();
    await page.getByRole("heading", { name: "Key a paper" }).waitFor();
  }
  assert.equal(await keyed(), "Paper 1,Paper 2");
});

test("a club whose papers miss their deadline shows the online totals, and no winner", async (t) => {
  const closes = new Date(Math.ceil(Date.now() / 1000) * 1000 + 20_000).toISOString().replace(".000", "");
  const file = ELECTION.replace(/^closes = .*/m, `closes = "${closes}"`).replace("[paper]", '$&\npapers_by = "10s"');
  const late = await startClub({ "election.toml": file, "members.csv": members });
  t.after(() => late.stop());
  await late.vote("m1", "--mark", "board=3", "--mark", "merger=1");
  await late.officer("stop");
  await late.says("After then no paper counts");
  const board = await visit(`${late.url}/board`);
  await board.getByText(/Unless the paper ballots are on the record by/).waitFor();
  await late.says("INCOMPLETE RESULT");
  await shows(board, "incompleteText");
  await press(board, "verifyHere");
  await board.getByText(/Online ballots verified in this browser: 1/).waitFor();
  assert.match(await text(board), /Board Incomplete result .*Alder 0 Birch 0 Cedar 1 .*For 1 Against 0/);
  assert.doesNotMatch(await text(board), /Elected|carried/);
  await inspect(board, "board-incomplete");
});

test("a held result appears on the board page by itself, though the club restarts", async (t) => {
  const meeting = Math.ceil(Date.now() / 1000) * 1000 + 30_000;
  const time = (ms: number) => new Date(ms).toISOString().replace(".000", "");
  const times = `closes = "${time(meeting - 1000)}"\nhold_result_until = "${time(meeting)}"`;
  const file = ELECTION.replace(/^closes = .*/m, times).replace(/\[paper]\n.*/, "");
  const held = await startClub({ "election.toml": file, "members.csv": members });
  t.after(() => held.stop());
  await held.vote("m1", "--mark", "board=3");
  await held.officer("stop");
  const board = await visit(`${held.url}/board`);
  // On a slow machine the time may have come already, so the next test checks what is said before it.
  await held.restart(undefined, "");
  await board.getByText("Elected").first().waitFor();
  assert.ok(Date.now() >= meeting, "the result came early");
  await shows(board, "resultSigned");
  assert.match(await text(board), /Elected Cedar/);
});

test("the board page and the club say that a result is held, also after a restart", async (t) => {
  const file = ELECTION.replace(/^closes = .*/m, `$&\nhold_result_until = "${day(4)}"`).replace(/\[paper]\n.*/, "");
  const held = await startClub({ "election.toml": file, "members.csv": members });
  t.after(() => held.stop());
  await held.vote("m1", "--mark", "board=3");
  await held.officer("stop");
  const board = await visit(`${held.url}/board`);
  await board.getByText(/The result is held until .* Only whoever runs/).waitFor();
  await held.says("The result is held");
  await held.restart(undefined, "The result is held");
  assert.doesNotMatch(await text(board), /Elected/);
});

test("the board page explains voting past the closing time, and shows no hold that an extension has overtaken", async (t) => {
  const file = ELECTION.replace(/^closes = .*/m, `$&\nhold_result_until = "${day(4)}"`);
  const held = await startClub({ "election.toml": file, "members.csv": members });
  t.after(() => held.stop());
  await held.vote("m1", "--mark", "board=3");
  const board = await visit(`${held.url}/board`);
  const report = (changes: object) =>
    board.route("**/status*", async (route) => {
      await route.fulfill({ json: { ...((await (await route.fetch()).json()) as object), ...changes } });
    });
  await report({ deadline: Math.floor(Date.now() / 1000) - 20 });
  await shows(board, "overdueText");
  await report({ deadline: 0 }); // So it is between a stop and the last call.
  await shows(board, "stoppedText");
  assert.doesNotMatch(await text(board), RegExp(`${en.canVote}|${en.goVote}`));
  await report({ deadline: 0, phase: "closing", held_for: "backlog" });
  await shows(board, "lastCallText");
  assert.doesNotMatch(await text(board), /a fault|to make up/, "ballots that still arrive are no fault");
  await report({ deadline: Math.floor(Date.now() / 1000) + 6 * 86_400, phase: "mixing", sealed: true });
  await shows(board, "mixingText");
  assert.doesNotMatch(await text(board), /held until/);
  await board.unrouteAll({ behavior: "ignoreErrors" });
});

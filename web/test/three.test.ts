/**
 * Three parties hold an election in which members vote in every way that there is. The society gives its codes at a
 * portal, and the scrutineer sends its own again on request. The verified result must equal this file's own count.
 */
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { join } from "node:path";
import { after, test } from "node:test";
import { fileURLToPath, pathToFileURL } from "node:url";
import { promisify } from "node:util";
import type { Page } from "playwright-core";
import { en } from "../locale/en.ts";
import { at, generate } from "../protocol/lists.ts";
import { cast, device, heading, launch, press, shows, unfold } from "./browser.ts";
import { day } from "./club.ts";
import { startDesk } from "./desk.ts";
import { until } from "./engines.ts";
import { inspect } from "./inspect.ts";
import { CODE, startMail } from "./mail.ts";
import { click, serveOfficerPage } from "./officerpage.ts";
import { enterPortal, goToPortal, startPortal } from "./portal.ts";
import { freeAddress } from "./folders.ts";
import { REGISTRARS, Three } from "./three.ts";

const CANDIDATES = ["Alder", "Birch", "Cedar"];
const ANSWERS = ["For", "Against", "Abstain"];

/** A candidate, and an answer to the motion if the member is of the north. */
type Choices = readonly [string, string?];

// Members with even numbers are of the north. Numbers 3 to 5 have no email address, and number 4 votes in both ways.
const ONLINE = {
  m0: ["Alder", "For"],
  m1: ["Birch"],
  m2: ["Birch", "Against"],
  m4: ["Alder", "For"],
} satisfies Record<string, Choices>;
const POSTED: Record<string, Choices> = { m3: ["Birch"], m4: ["Cedar", "Against"], m5: ["Cedar"] };

const [signInPage, resendPage] = [`http://${await freeAddress()}`, `http://${await freeAddress()}`];
const [browser, mail, portal] = await Promise.all([launch(), startMail(), startPortal(signInPage)]);
const three = new Three();
after(async () => {
  await Promise.all([browser.close(), three.stop()]);
  portal.stop();
  mail.stop();
});

const BALLOT = `
[[class]]
id = "north"
title = "North"
[[class]]
id = "south"
title = "South"

[[contest]]
id = "board"
rule = "approval"
title = "Board"
seats = 1
candidate = [${CANDIDATES.map((name) => `{ name = "${name}" }`).join()}]
[[contest]]
id = "merger"
rule = "motion"
title = "Merger"
classes = ["north"]

[paper]
return_address = "The Scrutineer"
[[sign_in]]
registrar = "Society"
address = "${signInPage}"
portal = "${portal.url}"
portal_owner = "Society"
[[resend]]
registrar = "Scrutineer"
address = "${resendPage}"
`;

async function writeElection() {
  await three.run("officer", "init", "--layout", "three");
  const parties = three
    .read("officer/election.toml")
    .replace(/^\[\[contest]].*/ms, "")
    .replace(/^opens = .*/m, `opens = "${day(0)}"`)
    .replace("closes_by_hand = false", "closes_by_hand = true")
    .replace('grace = "5m"', 'grace = "1s"')
    .replaceAll('"Your ', '"');
  three.write("officer/election.toml", parties + BALLOT);
  const row = (i: number) => {
    const email = `m${i}` in POSTED ? "" : `m${i}@example.org`;
    return `m${i},Member ${i},${email},${i} Quay Street,${i % 2 ? "south" : "north"}\n`;
  };
  three.write("members.csv", `id,name,email,address,class\n${generate(40, row).join("")}`);
}

/** The society sends its code only to those who will not sign in. */
async function sendCodes() {
  three.start("Society", ["code-page", signInPage]);
  three.start("Scrutineer", ["code-page", resendPage]);
  await three.run("Scrutineer", "roll", "send", "--rate", "1000", ...mail.flags);
  await three.run("Society", "roll", "send", "--member", "m0", "--member", "m2", ...mail.flags);
  for (const party of REGISTRARS) {
    for (const id of Object.keys(POSTED)) await three.run(party, "roll", "letters", "--member", id, "--out", id);
  }
  three.start("Society", ["roll", "serve", ...portal.flags], portal.env);
  three.start("Scrutineer", ["roll", "serve", ...mail.flags]);
  for (const page of [signInPage, resendPage]) await until(page, async () => (await fetch(`${page}/healthz`)).ok);
}

await writeElection();
const { fingerprint, replica } = await three.setUp();
await sendCodes();
await three.run("officer", "officer", "open", "--wait", "2m");
await until("the opening", async () => (await fetch(`${replica}/can-vote`)).ok);

/** Opens an address on a new device. */
const open = async (url: string) => (await device(browser)).open(url);

/** Reads a member's letter from each registrar. */
function letters(member: string) {
  return Promise.all(
    REGISTRARS.map(async (party) => {
      const page = await open(pathToFileURL(join(three.dir, party, member, "letters-0001.html")).href);
      const text = await page.locator("body").innerText();
      const returnCode = await page.locator(".return").innerText();
      await page.context().close();
      return { address: /http:\S+/.exec(text)?.[0] ?? "", code: CODE.exec(text)?.[0] ?? "", returnCode };
    }),
  );
}

async function typeCode(page: Page, label: string, code: string) {
  await page.getByLabel(label).fill(code);
  await press(page, "continue");
}

async function vote(page: Page, [candidate, answer]: Choices) {
  await press(page, "start");
  await page.getByRole("checkbox", { name: candidate }).check();
  if (answer) await page.getByRole("radio", { name: answer }).check();
  await press(page, "toReview");
  await cast(page);
  await page.context().close();
}

test("a clerk records the envelopes that members have posted", async (t) => {
  const desk = await startDesk(join(three.dir, "Scrutineer"));
  t.after(() => desk.stop());
  const clerk = await open(desk.url);
  await clerk
    .getByLabel("Your password")
    .fill((await three.run("Scrutineer", "roll", "desk", "add", "Ann")).stdout.trim());
  await click(clerk, "Sign in");
  await clerk.getByRole("link", { name: "Envelopes" }).click();
  for (const [i, member] of Object.keys(POSTED).entries()) {
    const fields = clerk.locator("input[name=code]");
    for (const [n, { returnCode }] of (await letters(member)).entries()) await fields.nth(n).fill(returnCode);
    await Promise.all([clerk.waitForEvent("load"), clerk.keyboard.press("Enter")]);
    assert.match(await clerk.locator("main").innerText(), RegExp(`Write ${i + 1} on the`));
  }
});

test("members vote online", { concurrency: true }, async (t) => {
  await Promise.all([
    t.test("by the links in their two mails", async () => {
      const [first = "", second = ""] = mail.linksTo("m0@example.org");
      const page = await open(first);
      await shows(page, "welcomeSignIn");
      await page.goto(second);
      await vote(page, ONLINE.m0);
    }),
    t.test("by signing in", async () => {
      const page = await open(at(mail.linksTo("m1@example.org"), 0));
      await goToPortal(page);
      await enterPortal(page, "m1");
      await vote(page, ONLINE.m1);
    }),
    t.test("after a resend", async () => {
      const form = await open(`${resendPage}/`);
      await form.locator("input[name=member]").fill("m2");
      await form.keyboard.press("Enter");
      const resent = await until("a third mail", () => Promise.resolve(mail.codesTo("m2@example.org")[2]));
      const page = await open(at(mail.linksTo("m2@example.org"), 1));
      await typeCode(page, "Voting code 2", resent);
      await vote(page, ONLINE.m2);
    }),
    t.test("by typing the codes in their two letters", async () => {
      const both = await letters("m4");
      const page = await open(at(both, 0).address);
      await unfold(page, "typeInstead");
      await page.getByLabel("Voting code 1").fill(at(both, 0).code);
      await typeCode(page, "Voting code 2", at(both, 1).code);
      await vote(page, ONLINE.m4);
    }),
  ]);
});

test("a member who has voted by link gets no second vote by signing in", async () => {
  const page = await open(at(mail.linksTo("m0@example.org"), 0));
  await page.getByText(en.welcomeUsedText).waitFor();
  await goToPortal(page);
  await enterPortal(page, "m0");
  await page.getByText(en.welcomeUsedText).waitFor({ state: "hidden" });
  await heading(page, en.usedTitle);
});

test("the officer's page shows the checklist, and each class's turnout", async (t) => {
  const server = await serveOfficerPage(join(three.dir, "officer"));
  t.after(server.stop);
  const page = await open(server.url);
  await click(page, "Checklist and turnout");
  const rows = ["North 20 3 3 15.0%", "South 20 1 1 5.0%", "All members 40 4 4 10.0%", "intake:1 Outsider ready"];
  for (const name of rows) await page.getByRole("row", { name }).waitFor();
  await inspect(page, "officer-progress");
  await page.close();
});

test("after the close, an envelope is opened unless its member has voted online", async () => {
  await three.run("officer", "officer", "stop");
  await until("the close", async () => (await (await fetch(`${replica}/status`)).text()).includes('"phase":"mixing"'));
  await three.run("Scrutineer", "paper", "mark", "--out", "../marked.csv");
  await three.run("Society", "paper", "mark", "../marked.csv", "--out", "../checked.csv");
  const papers = [...three.read("checked.csv").matchAll(/^(\d+),open/gm)].map(([, envelope], i) => {
    const [candidate, answer = ""] = at(Object.values(POSTED), Number(envelope) - 1);
    return `${i + 1},${answer ? "north" : "south"},${CANDIDATES.indexOf(candidate) + 1},${answer}\n`;
  });
  three.write("papers.csv", `paper number,member class,board,merger\n${papers.join("")}`);
  for (const party of REGISTRARS) await three.run(party, "paper", "attest", "../papers.csv");
  await three.run("officer", "officer", "papers", "../papers.csv");
});

test("both checkers accept the record, whose result is one vote of each member who voted", async () => {
  await three.run("officer", "results", replica, "--election", fingerprint, "--follow", "--export", "record");
  const checker = fileURLToPath(new URL("../checker/main.ts", import.meta.url));
  await promisify(execFile)(process.execPath, ["--import", "tsx", checker, join(three.dir, "officer/record")]);
  const counted = Object.values({ ...POSTED, ...ONLINE }).flat();
  const totals = (options: string[]) => options.map((option) => counted.filter((each) => each === option).length);
  const { result } = JSON.parse((await three.run("officer", "verify", "record", "--json")).stdout) as {
    result: { contests: { winners: number[]; stages: { votes: object }[] }[] };
  };
  const firstStages = result.contests.map(({ stages }) => Object.values(at(stages, 0).votes).map(Number));
  assert.deepEqual(firstStages, [totals(CANDIDATES), totals(ANSWERS)]);
  // The online votes alone would have tied Birch with Alder.
  assert.deepEqual(
    result.contests.map(({ winners }) => winners),
    [[2], [1]],
  );
});

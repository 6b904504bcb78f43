/**
 * Members sign in at a real portal for the society's code, and can ask the scrutineer for the other again. Every party is
 * a process of its own, set up by hand, and the two code pages run in a folder that holds only the manifest.
 */
import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { copyFileSync, mkdirSync, mkdtempSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { promisify } from "node:util";
import type { Page } from "playwright-core";
import { en } from "../locale/en.ts";
import { cast, device, heading, launch, press, shows, unfold } from "./browser.ts";
import { day, startClub } from "./club.ts";
import { PROGRAM } from "./cluster.ts";
import { freePort, until } from "./engines.ts";
import { inspect, violations } from "./inspect.ts";
import { CODE, startMail } from "./mail.ts";
import { enterPortal, goToPortal, startPortal } from "./portal.ts";

const dir = mkdtempSync(join(tmpdir(), "hustings-code-pages-"));
const stops: (() => Promise<unknown>)[] = [];
/** All that the long-running commands have printed. */
let logs = "";

function folder(party: string): string {
  mkdirSync(join(dir, party), { recursive: true });
  return join(dir, party);
}
const run = (party: string, ...args: string[]) =>
  promisify(execFile)(PROGRAM, [...args, "--yes"], { cwd: folder(party) });

/** Starts a command, and returns its exit status when it ends. */
function serve(party: string, args: string[], env = {}) {
  const child = spawn(PROGRAM, args, { cwd: folder(party), env: { ...process.env, ...env } });
  process.once("exit", () => child.kill());
  child.stderr.on("data", (text) => (logs += String(text)));
  const exited = once(child, "exit").then(([status]) => status as number);
  const stop = () => (child.kill("SIGINT"), exited);
  stops.push(stop);
  return Object.assign(exited, { stop });
}

const freeUrl = async () => `http://127.0.0.1:${await freePort()}`;
const urls = { board: await freeUrl(), issuer: await freeUrl(), intake: await freeUrl(), mixer: "" };
const signInPage = await freeUrl();
const formPage = `${await freeUrl()}/lost`;
// The portal is another site than the code page, as far as cookies go.
const portal = await startPortal(signInPage, "127.0.0.2");
const browser = await launch("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE 127.0.0.2");
const mail = await startMail();
process.setMaxListeners(20);
after(async () => {
  await Promise.all([browser.close(), ...stops.map((stop) => stop())]);
  portal.stop();
  mail.stop();
  rmSync(dir, { recursive: true });
});

const BALLOT = `version = 5
title = "Allotment society"
opens = "${day(-2)}"
closes = "${day(3)}"
closes_by_hand = true
grace = "1s"
contest = [{id = "shed", rule = "motion", title = "A new shed", text = "Build it."}]
`;
const NAMES = ["ann", "ben", "cai", "dee", "eve"];
const MEMBERS = `id,name,email\n${NAMES.map((name) => `M-${name},${name},${name}@example.org\n`).join("")}`;

async function openPoll() {
  const pages = `sign_in = [{registrar = "Society", address = "${signInPage}", portal = "${portal.url}", portal_owner = "Society"}]
resend = [{registrar = "Scrutineer", address = "${formPage}"}]`;
  writeFileSync(join(folder("officer"), "election.toml"), `${BALLOT}cards = ["../*.card"]\n${pages}`);
  writeFileSync(join(dir, "members.csv"), MEMBERS);
  const makeKey = (name: string, role: string, ...flags: string[]) =>
    run(name, "keys", "create", "--role", role, "--name", name, "--card", `../${name}.card`, ...flags);
  await makeKey("officer", "officer");
  await makeKey("Scrutineer", "registrar");
  await makeKey("Society", "registrar");
  for (const [role, url] of Object.entries(urls)) {
    const peer = role === "board" || role === "mixer" ? ["--peer", `127.0.0.1:${await freePort()}`] : [];
    await makeKey(role, role, ...peer, ...(url ? ["--public", url] : []));
  }
  await run("officer", "officer", "manifest");
  const hand = (party: string, file: string) => copyFileSync(join(dir, "officer", file), join(folder(party), file));
  for (const party of ["Scrutineer", "Society", ...Object.keys(urls)]) {
    hand(party, "manifest.json");
    hand(party, "network.json");
  }
  hand("public", "manifest.json");
  for (const address of [signInPage, formPage]) void serve("public", ["code-page", address]);
  for (const role of Object.keys(urls)) void serve(role, [role]);
  await run("officer", "officer", "start");
  copyFileSync(join(dir, "mixer/keys/party.key"), join(folder("backup"), "party.key"));
  await run("mixer", "mixer", "show-backup", "--backup", "../backup");
  await run("Scrutineer", "roll", "import", "../members.csv");
  await run("Scrutineer", "roll", "publish");
  await run("Scrutineer", "roll", "slots", "--out", "../slots");
  await run("Society", "roll", "import", "../members.csv", "--slots", "../slots");
  await run("Society", "roll", "publish");
  await run("Scrutineer", "roll", "send", ...mail.flags);
  await run("Society", "roll", "status");
  assert.doesNotMatch((await run("officer", "officer", "open")).stderr, /has sent/);
}

await openPoll();
const registrars = [
  serve("Society", ["roll", "serve", ...portal.flags], portal.env),
  serve("Scrutineer", ["roll", "serve", ...mail.flags]),
];
for (const address of [signInPage, formPage]) {
  await until("a code page", async () => (await fetch(new URL("/healthz", address))).ok);
}

const linkOf = (name: string) => mail.linksTo(`${name}@example.org`).at(-1) ?? assert.fail(`no link for ${name}`);
const open = async (url: string) => (await device(browser)).open(url);

async function vote(page: Page, answer: string) {
  await press(page, "start");
  await page.getByRole("radio", { name: answer }).check();
  await press(page, "toReview");
  await cast(page);
}

/** Checks a code page's screen on a narrow phone with large text, by day and by night. */
async function inspectPlain(page: Page, language: string) {
  await page.locator(`html[lang=${language}][dir=${language === "ar" ? "rtl" : "ltr"}] h1`).waitFor();
  await page.setViewportSize({ width: 320, height: 640 });
  await page.evaluate(() => (document.documentElement.style.fontSize = "200%"));
  for (const colorScheme of ["dark", "light"] as const) {
    await page.emulateMedia({ colorScheme });
    assert.deepEqual(await violations(page), []);
  }
  assert.ok((await page.evaluate(() => document.documentElement.scrollWidth)) <= 320);
}

async function askAgain(page: Page, typed: string) {
  await page.locator("input[name=member]").fill(typed);
  await page.keyboard.press("Enter");
}

const computer = await device(browser);

test("two members at one computer each open their link, sign in and vote", async () => {
  for (const name of ["ann", "ben"]) {
    const page = await computer.open(linkOf(name));
    await shows(page, "welcomeSignIn");
    if (name === "ann") await inspect(page, "sign-in");
    await goToPortal(page);
    await enterPortal(page, `M-${name}`);
    await vote(page, "For");
    assert.doesNotMatch(page.url(), CODE);
    await page.close();
  }
});

test("a member who has lost their mail signs in, asks for the same code again, and types it", async () => {
  const page = await open(`${signInPage}/`);
  await enterPortal(page, "M-cai");
  await shows(page, "welcomeSignedIn");
  await inspect(page, "signed-in");
  await page.getByRole("link", { name: "Lost your code from Scrutineer?" }).click();
  await askAgain(page, " Cai@Example.org");
  await heading(page, "We have your request");
  const [first, again = ""] = await until("the mail", () => {
    const codes = mail.codesTo("cai@example.org");
    return Promise.resolve(codes.length > 1 ? codes : undefined);
  });
  assert.equal(again, first);
  await page.evaluate(() => history.go(-2));
  await page.getByLabel("Voting code 2").fill(again);
  await press(page, "continue");
  await vote(page, "Against");
});

test("a member without an account is told what to do, and votes with a code from the society", async () => {
  const page = await open(linkOf("dee"));
  await page.locator("header select").selectOption("ar");
  await page.locator("html[lang=ar] a.primary").click();
  await page.getByRole("button", { name: "Cancel" }).click();
  await heading(page, "لم يكتمل تسجيل الدخول");
  await inspectPlain(page, "ar");
  await page.getByRole("link").click();
  await enterPortal(page, "dee@example.org");
  await heading(page, "هذا الحساب ليس في قائمة الناخبين");

  const second = await open(linkOf("dee"));
  await run("Society", "roll", "send", "--member", "M-dee", ...mail.flags);
  await unfold(second, "typeInstead");
  await second.getByLabel("Voting code 2").fill(mail.codesTo("dee@example.org")[1] ?? "");
  await press(second, "continue");
  await vote(second, "For");
});

test("signing in again on another device gives no second vote", async () => {
  const page = await open(`${signInPage}/`);
  await enterPortal(page, "M-ann");
  await shows(page, "welcomeUsedText");
  await page.goto(linkOf("ann"));
  await page.getByText(en.welcomeUsedText).waitFor({ state: "hidden" });
  await heading(page, en.usedTitle);
});

test("the form is accessible in each language", async () => {
  const page = await open("about:blank");
  for (const language of ["en", "es", "ar", "fr", "de", "pt"]) {
    await page.goto(`${formPage}/?l=${language}`);
    await inspectPlain(page, language);
    await askAgain(page, " ");
    await page.getByRole("alert").waitFor();
    await inspectPlain(page, language);
    await askAgain(page, "nobody");
    await page.locator("form").waitFor({ state: "hidden" });
    await inspectPlain(page, language);
  }
});

test("the result is that of those votes, a member still gets their receipt, the registrars end, and no log names a member", async () => {
  await run("officer", "officer", "stop");
  const { stdout } = await run("officer", "verify", urls.board, "--follow");
  assert.match(stdout, /3 +For\s+1 +Against\s+0 +Abstain/);
  const page = await computer.open(linkOf("ben"));
  await goToPortal(page);
  await enterPortal(page, "M-ben");
  await shows(page, "yourReceipt");
  await registrars[0]?.stop();
  assert.deepEqual(await Promise.all(registrars), [0, 0]);
  for (const address of [signInPage, formPage]) await heading(await open(`${address}/`), "Voting has closed");
  assert.doesNotMatch(logs, /M-(ann|ben|cai|dee)|@example|&c=/i);
  for (const code of mail.codesTo("cai@example.org")) assert.ok(!logs.includes(code));
  assert.deepEqual(readdirSync(folder("public")), ["manifest.json"]);
});

test("a club's one command also sends its reminder, and serves the form", async (t) => {
  const smtp = await startMail();
  const files = {
    "election.toml": `${BALLOT}reminders = ["${day(-1)}", "${day(2)}"]\n[[resend]]\n`,
    "members.csv": `${MEMBERS}007,Fay,\n`,
  };
  const club = await startClub(files, smtp.flags);
  t.after(() => club.stop().finally(smtp.stop));
  await club.says("Reminder 1. Mails sent: 5 of 5");
  for (const typed of ["m-eve", "7"]) {
    const page = await open(club.url);
    await page.getByRole("link", { name: "Lost your code" }).click();
    await askAgain(page, typed);
    await heading(page, "We have your request");
  }
  await club.says("asked for again: 1. Mailed: 1");
  await club.says("letters-0002.html");
  assert.equal(smtp.codesTo("eve@example.org").length, 3);
  assert.equal(new Set(smtp.codesTo("eve@example.org")).size, 1);
});

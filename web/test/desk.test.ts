/** A registrar's help desk in Chromium, beside a running election. */
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createServer, type AddressInfo } from "node:net";
import { createInterface } from "node:readline";
import { after, test } from "node:test";
import type { Page } from "playwright-core";
import { device, launch } from "./browser.ts";
import { startClub } from "./club.ts";
import { PROGRAM } from "./cluster.ts";
import { until } from "./engines.ts";
import { inspect } from "./inspect.ts";

const MARKUP = "<img src=x> Ng";
const CODE = /(?:[0-9A-Z]{4}-){7}[0-9A-Z]{4}/;

const club = await startClub({
  "election.toml": `version = 2
title = "Allotment society"
opens = "2020-01-01 09:00 UTC"
closes = "2040-01-01 09:00 UTC"
contest = [{id = "shed", rule = "motion", title = "A new shed", text = "Build it."}]
`,
  "members.csv": `id,name,email,address
007,Zoë Lee,zoe@example.org,1 Quay St
A/8 &9,Bo Lee,,2 Low Rd
10,${MARKUP},ng@example.org,
`,
});
await club.says("Letters to print");

/** The recipient and the text of each mail. */
const mails: { to: string; text: string }[] = [];
const smtp = createServer((socket) => {
  let [to, text]: [string, string | undefined] = ["", undefined];
  socket.write("220 ready\r\n");
  createInterface({ input: socket, crlfDelay: Infinity }).on("line", (line) => {
    if (text !== undefined && line !== ".") return void (text += `${line}\n`);
    if (text !== undefined) mails.push({ to, text: text.replaceAll("=\n", "") });
    to = /^RCPT TO:<(.*)>/.exec(line)?.[1] ?? to;
    text = line === "DATA" ? "" : undefined;
    socket.write(line === "DATA" ? "354 go on\r\n" : "250 ok\r\n");
  });
}).listen(0, "127.0.0.1");
await once(smtp, "listening");

const mailFlags = ["--smtp", `smtp://127.0.0.1:${(smtp.address() as AddressInfo).port}`, "--from", "vote@example.org"];
const desk = spawn(PROGRAM, ["roll", "desk", "--listen", "127.0.0.1:0", "--keys", "keys/registrar", ...mailFlags], {
  cwd: club.path(""),
});
process.once("exit", () => desk.kill());
let said = "";
desk.stderr.on("data", (text) => (said += String(text)));
await until("the desk", () => Promise.resolve(said.includes("Give each clerk") || desk.exitCode !== null));
const url = /http:\S+\d/.exec(said)?.[0] ?? assert.fail(said);
const browser = await launch();

after(async () => {
  await browser.close();
  desk.kill("SIGINT");
  await once(desk, "exit");
  smtp.close();
  await club.stop();
});

const press = (page: Page, name: string) => page.getByRole("button", { name }).click();
const shows = (page: Page, text: string) => page.getByText(text).first().waitFor();

async function signIn(name: string): Promise<Page> {
  const page = await (await device(browser)).open(url);
  await page.getByLabel("Your credential").fill((await club.roll("desk", "add", name)).stdout.trim());
  await press(page, "Sign in");
  await shows(page, "Find a member");
  return page;
}

async function find(page: Page, words: string, name: string): Promise<void> {
  await page.getByLabel("Id, name or email").fill(words);
  await press(page, "Find");
  await page.getByRole("link", { name }).click();
  await page.getByRole("heading", { level: 1, name }).waitFor();
}

test("a clerk finds a member by id, name or email, and their text stays text", async () => {
  const page = await signIn("Pat");
  await find(page, "a/8&9", "Bo Lee");
  await find(page, "lee ZOE", "Zoë Lee");
  await find(page, "NG@example.org", MARKUP);
  assert.equal(await page.locator("img").count(), 0);
  await page.goto(`${url}/?find=lee`);
  assert.equal(await page.getByRole("link").count(), 2);
  await inspect(page, "desk-found");
});

test("a clerk corrects an address, replaces the code, and sends the new one", async () => {
  const page = await signIn("Quinn");
  await find(page, "007", "Zoë Lee");
  await page.getByLabel("Email address", { exact: true }).fill("zoe@example.net");
  await press(page, "Save the addresses");
  await shows(page, "A mail told zoe@example.org");
  assert.doesNotMatch(mails.find(({ to }) => to === "zoe@example.org")?.text ?? assert.fail("no notice"), CODE);

  await page.getByRole("checkbox").check();
  await press(page, "Replace the code");
  await shows(page, "Your earlier code no longer works");
  await press(page, "Mail the code");
  await shows(page, "The mail server took replacement code 1");
  const code = CODE.exec(mails.find(({ to }) => to === "zoe@example.net")?.text ?? "")?.[0] ?? assert.fail("no code");

  const [letter] = await Promise.all([page.context().waitForEvent("page"), press(page, "Print a letter")]);
  await shows(letter, code);
  assert.ok(await letter.locator("img").evaluate((qr: HTMLImageElement) => qr.decode().then(() => qr.naturalWidth)));
  await page.reload();
  await page.getByRole("row", { name: /A letter with replacement code 1 was written. Quinn/ }).waitFor();
  assert.doesNotMatch(await page.content(), CODE);
  await inspect(page, "desk-member");
  assert.match((await club.roll("list", "--member", "007")).stdout, /cancelled .* \(Quinn\)/);
});

test("a clerk who is removed can do no more", async () => {
  const page = await signIn("Ray");
  await find(page, "10", MARKUP);
  await club.roll("desk", "remove", "Ray");
  await press(page, "Mail the code");
  await shows(page, "Nothing was done");
  await inspect(page, "desk-sign-in");
  assert.ok(!mails.some(({ to }) => to === "ng@example.org"));
  assert.equal((await club.roll("desk", "clerks")).stdout.includes("Ray"), false);
});

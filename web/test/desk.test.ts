/** A registrar's help desk in Chromium, beside a running election. */
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { chromium, type Page } from "playwright-core";
import { device, launch, launchOptions } from "./browser.ts";
import { startClub } from "./club.ts";
import { hustings, startCluster } from "./cluster.ts";
import { startDesk } from "./desk.ts";
import { freePort, until } from "./engines.ts";
import { inspect } from "./inspect.ts";
import { CODE, startMail } from "./mail.ts";

const MARKUP = "<img src=x> Ng";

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
11,Di Two,di@example.org,4 Old Rd
12,Ed Mute,mute@example.org,
13,Fay Click,fay@example.org,
14,Gil Late,gil@example.org,
15,Hal Post,,5 Old Rd
16,Ida Back,,7 Old Rd
17,Jo Down,jo@example.org,8 Old Rd
18,Kim None,kim@example.org,9 Old Rd
19,Lou Again,,10 Old Rd
20,Max Gone,gone@example.org,
000417,Nia O'Brien,,LS1 1AA
22,王小明,wang@example.org,
`,
});
await club.says("Letters to print");

let busy = false;
const smtp = await startMail(() => busy);
const { mails, unanswered, codesTo, flags: mailFlags } = smtp;

const desk = await startDesk(club.path(""), "--keys", "keys/registrar", ...mailFlags);
const { url } = desk;
const browser = await launch();

after(async () => {
  await browser.close();
  await desk.stop();
  smtp.stop();
  await club.stop();
});

const press = (page: Page, name: string) => page.getByRole("button", { name }).click();
const shows = (page: Page, text: string) => page.getByText(text).first().waitFor();

const email = (page: Page) => page.getByLabel("Email address", { exact: true });
const BOXES = { "Replace the code": "stop working", "Email the code": "should go to", "Print a letter": "I will post" };

/** Ticks the box beside a button, and presses it. */
async function act(page: Page, name: keyof typeof BOXES): Promise<void> {
  await page.getByLabel(BOXES[name]).check();
  await press(page, name);
}

async function openLetter(page: Page, name: string): Promise<Page> {
  const [letter] = await Promise.all([page.context().waitForEvent("page"), page.getByRole("link", { name }).click()]);
  return letter;
}

async function signIn(name: string, at = url, credential?: string, using = browser): Promise<Page> {
  const page = await (await device(using)).open(at);
  await page.getByLabel("Your password").fill((credential ?? (await club.roll("desk", "add", name)).stdout).trim());
  await press(page, "Sign in");
  await shows(page, "Find a member");
  return page;
}

async function find(page: Page, words: string, name: string): Promise<void> {
  await page.getByLabel("Id, name or address").fill(words);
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
  await email(page).fill("zoe@example.net");
  await press(page, "Save the addresses");
  await shows(page, "A mail told zoe@example.org");
  assert.doesNotMatch(mails.find(({ to }) => to === "zoe@example.org")?.text ?? assert.fail("no notice"), CODE);

  await act(page, "Replace the code");
  await shows(page, "Your earlier code no longer works");
  await act(page, "Email the code");
  await page.getByRole("status").getByText("The mail server took replacement code 1 for zoe@example.net").waitFor();
  const code = CODE.exec(mails.find(({ to }) => to === "zoe@example.net")?.text ?? "")?.[0] ?? assert.fail("no code");

  await act(page, "Print a letter");
  const letter = await openLetter(page, "Open it");
  await shows(letter, code);
  assert.ok(await letter.locator("img").evaluate((qr: HTMLImageElement) => qr.decode().then(() => qr.naturalWidth)));
  await page.reload();
  await page
    .getByRole("row", { name: /A letter with replacement code 1 was written. Open the letter Quinn/ })
    .waitFor();
  assert.doesNotMatch(await page.content(), CODE);
  await inspect(page, "desk-member");
  assert.match((await club.roll("list", "--member", "007")).stdout, /cancelled .* \(Quinn\)/);
});

test("Back shows no page from before an action, or from before signing out", async (t) => {
  // Playwright turns off the cache that real browsers use for Back.
  const caching = await chromium.launch({ ...launchOptions(), ignoreDefaultArgs: ["--disable-back-forward-cache"] });
  t.after(() => caching.close());
  const page = await signIn("Una", url, undefined, caching);
  await page.addInitScript(`addEventListener("pagehide", () => (window.left = true))`);
  /** Goes back, and returns the text of the page that has been loaded since. */
  const afterBack = async () => {
    const expression = `!window.left && document.readyState === "complete" && document.body.innerText`;
    await page.evaluate("window.left = true; history.back()");
    return until("a fresh page", () =>
      page
        .context()
        .newCDPSession(page)
        .then((session) => session.send("Runtime.evaluate", { expression }))
        .then(
          ({ result }) => typeof result.value === "string" && result.value,
          () => false, // The page may be loading.
        ),
    ).then(String);
  };
  await find(page, "16", "Ida Back");
  await act(page, "Replace the code");
  await shows(page, "The old code no longer works");
  assert.match(await afterBack(), /Your earlier code no longer works/);
  await page.goto(`${url}/member?id=16`);
  await press(page, "Sign out");
  await shows(page, "Your password");
  assert.doesNotMatch(await afterBack(), /Ida Back/);
});

test("a clerk who is removed can do no more", async () => {
  const page = await signIn("Ray");
  await find(page, "10", MARKUP);
  await club.roll("desk", "remove", "Ray");
  await act(page, "Email the code");
  await shows(page, "Nothing was done");
  await inspect(page, "desk-sign-in");
  assert.ok(!mails.some(({ to }) => to === "ng@example.org"));
  assert.equal((await club.roll("desk", "clerks")).stdout.includes("Ray"), false);
});

test("a clerk with an old page neither undoes a correction nor mails an address that they have not seen", async () => {
  const [first, second, third] = [await signIn("Sam"), await signIn("Tess"), await signIn("Una")];
  for (const page of [first, second, third]) await find(page, "11", "Di Two");
  await email(first).fill("di@example.net");
  await press(first, "Save the addresses");
  await shows(first, "The addresses are saved");

  await second.getByLabel("Postal address").fill("6 New Rd\nLeith");
  await press(second, "Save the addresses");
  await shows(second, "The addresses are saved");
  assert.match((await club.roll("list", "--member", "11")).stdout, /Email +di@example.net\nAddress +6 New Rd, Leith/);

  await act(first, "Email the code");
  await shows(first, "someone else has changed an address");
  assert.deepEqual(codesTo("di@example.net"), []);

  await email(third).fill("di@example.com");
  await press(third, "Save the addresses");
  await shows(third, "someone else has changed the member");
  assert.equal(await email(third).inputValue(), "di@example.com");
  await press(third, "Save the addresses");
  await shows(third, "The addresses are saved");
  assert.match((await club.roll("list", "--member", "11")).stdout, /Email +di@example.com\nAddress +6 New Rd, Leith/);
});

test("a code whose mail was never answered is in the history, and is really replaced", async () => {
  const page = await signIn("Val");
  await find(page, "12", "Ed Mute");
  await act(page, "Replace the code");
  await shows(page, "The old code no longer works");
  const address = page.url();
  const mailing = act(page, "Email the code");
  await until("the mail", () => Promise.resolve(unanswered.length > 0));

  const other = await page.context().newPage();
  await other.goto(address);
  await shows(other, "A mail with replacement code 1 was begun for mute@example.org");
  assert.equal(await other.getByRole("status").count(), 0);
  await act(other, "Replace the code");
  await shows(other, "cancelled in favour of replacement code 2");
  const flags = [
    "--board",
    club.url,
    "--election",
    /e=(\w+)/.exec(await club.link("10"))?.[1] ?? "",
    "--dir",
    club.path("ed"),
  ];
  await assert.rejects(
    hustings(
      "vote",
      ...flags,
      "--code",
      codesTo("mute@example.org")[0] ?? "",
      "--mark",
      "shed=for",
      "--gap",
      "0",
      "--yes",
    ),
    /replaced|version/,
  );

  for (const socket of unanswered) socket.destroy();
  await mailing;
  await shows(page, "it may have arrived");
  assert.equal(await page.getByText("That did not work").count(), 0);
});

test("no stray click sends a code, and none goes while a new address is unsaved", async () => {
  const page = await signIn("Wyn");
  await find(page, "13", "Fay Click");
  await act(page, "Replace the code");
  await shows(page, "The old code no longer works");
  // The second half of a double click can land on any button of the next page.
  for (const name of Object.keys(BOXES)) {
    await Promise.all([page.waitForEvent("load"), press(page, name)]);
    await shows(page, "first tick the box");
  }
  await email(page).fill("fay@example.net");
  await act(page, "Email the code");
  await shows(page, "first save it");
  assert.equal(await email(page).inputValue(), "fay@example.net");
  assert.deepEqual([...codesTo("fay@example.org"), ...codesTo("fay@example.net")], []);
  assert.doesNotMatch(
    (await club.roll("list", "--member", "13")).stdout,
    /replacement code 2|A letter with replacement/,
  );
});

test("the clerk is told to say that a code was sent only if it was", async () => {
  const page = await signIn("Xan");
  await find(page, "14", "Gil Late");
  await act(page, "Email the code");
  await shows(page, "Your code has been sent");
  busy = true;
  await act(page, "Email the code");
  await shows(page, "Our last mail to you has not gone");
  busy = false;
  await email(page).fill("gil@example.net");
  await press(page, "Save the addresses");
  await shows(page, "The addresses are saved. The old code no longer works");
  await shows(page, "the new one has not been sent yet");
  await act(page, "Print a letter");
  await shows(page, "The letter with the code is ready");
  assert.equal(await page.getByText("not been sent").count(), 0);
});

test("a refused save keeps what was typed, and the letter to an old address can be opened again", async () => {
  const page = await signIn("Yas");
  await find(page, "15", "Hal Post");
  await email(page).fill("hal at example.org");
  await page.getByLabel("Postal address").fill("7 New Rd");
  await press(page, "Save the addresses");
  await shows(page, "not one email address");
  assert.equal(await email(page).inputValue(), "hal at example.org");
  await email(page).fill("hal@example.org");
  await press(page, "Save the addresses");
  await shows(await openLetter(page, "The old postal address must be told"), "5 Old Rd");
  await find(page, "7 New Rd", "Hal Post");
  await shows(await openLetter(page, "Open the letter"), "5 Old Rd");
});

test("a correction gets a letter if the mail server is down, or there is none", async (t) => {
  const down = ["--smtp", `smtp://127.0.0.1:${await freePort()}`, "--from", "vote@example.org"];
  for (const [id, name, street, flags] of [
    ["17", "Jo Down", "8 Old Rd", down],
    ["18", "Kim None", "9 Old Rd", []],
  ] as const) {
    const own = await startDesk(club.path(""), "--keys", "keys/registrar", ...flags);
    t.after(() => own.stop());
    const page = await signIn("Bea", own.url);
    await find(page, id, name);
    await page.getByLabel("Postal address").fill(`${id} New Rd`);
    await press(page, "Save the addresses");
    await shows(await openLetter(page, "The old postal address must be told"), street);
    await shows(page, `from: ${name}, ${street} to: ${name}, ${id} New Rd`);
    if (flags.length === 0) continue;
    await act(page, "Email the code");
    await shows(page, "The email did not go, since the mail server cannot be reached");
    assert.equal(await page.getByText("may have gone").count(), 0);
  }
});

test("what a clerk has typed outlasts a restart of the desk", async (t) => {
  const flags = ["--keys", "keys/registrar", "--listen", `127.0.0.1:${await freePort()}`];
  let own = await startDesk(club.path(""), ...flags);
  t.after(() => own.stop());
  const password = (await club.roll("desk", "add", "Cal")).stdout.trim();
  const page = await signIn("Cal", own.url, password);
  await find(page, "19", "Lou Again");
  await page.getByLabel("Postal address").fill('2 "New" Rd\nLeith');
  await own.stop();
  own = await startDesk(club.path(""), ...flags);
  await press(page, "Save the addresses");
  for (const typed of ["a slip", password]) {
    await page.getByLabel("Your password").fill(typed);
    await Promise.all([page.waitForEvent("load"), press(page, "Sign in")]);
  }
  await shows(page, "is not saved yet");
  await press(page, "Save the addresses");
  await shows(page, "The addresses are saved");
  assert.match((await club.roll("list", "--member", "19")).stdout, /Address +2 "New" Rd, Leith/);
});

test("a member whose mail was refused, and who has no postal address, is not sent to look in the post", async () => {
  const page = await signIn("Dee");
  await find(page, "20", "Max Gone");
  await act(page, "Replace the code");
  await shows(page, "The old code no longer works");
  await act(page, "Email the code");
  await shows(page, "No code has reached you yet");
  await club.roll("letters", "--out", "more-letters");
  await page.goto(`${url}/member?id=20`);
  await shows(page, "No code has reached you yet");
  await shows(page, "have no postal address");
});

test("a clerk finds a member as callers spell them", async () => {
  const page = await signIn("Eve");
  for (const words of ["417", "obrien", "Bri", "LS11AA"]) await find(page, words, "Nia O'Brien");
  await find(page, "王", "王小明");
});

test("a double click sends one mail", async () => {
  const page = await signIn("Dot");
  await find(page, "22", "王小明");
  await page.getByLabel(BOXES["Email the code"]).check();
  const fields = await page
    .locator("main form[method=post]")
    .evaluate((form: HTMLFormElement) => Object.fromEntries(new FormData(form)) as Record<string, string>);
  const click = () => page.request.post(page.url(), { form: { ...fields, action: "mail" } });
  const answers = await Promise.all([click(), click()]);
  assert.ok(answers.every((answer) => answer.ok()));
  assert.equal(codesTo("wang@example.org").length, 1);
});

test("a clerk must confirm no address at all, or another member's", async () => {
  const page = await signIn("Flo");
  await find(page, "22", "王小明");
  await email(page).fill("");
  await press(page, "Save the addresses");
  await shows(page, "the member would have no address at all");
  await email(page).fill("NG@example.org");
  await press(page, "Save the addresses");
  await shows(page, "is also the address of member 10");
  await inspect(page, "desk-surprise");
  await page.getByLabel("I have checked this").check();
  await press(page, "Save the addresses");
  await shows(page, "The addresses are saved");
});

test("the desk says what to do while the club is stopped, and goes on after its restart", async () => {
  const page = await signIn("Yve");
  await find(page, "15", "Hal Post");
  await club.restart(async () => {
    for (const name of ["Print a letter", "Replace the code"] as const) {
      await Promise.all([page.waitForEvent("load"), act(page, name)]);
      await shows(page, "Nothing was done, since the election's servers do not answer");
    }
  });
  await until("a replacement", async () => {
    await Promise.all([page.waitForEvent("load"), act(page, "Replace the code")]);
    return (await page.getByText("The old code no longer works").count()) > 0;
  });
});

test("a replacement that the board has not confirmed is said to be open, and the old code is not sent", async (t) => {
  const cluster = await startCluster();
  t.after(() => cluster.stop());
  await cluster.next();
  const plan = (...path: string[]) => join(cluster.dir, "plan", ...path);
  const flags = [
    "--manifest",
    plan("manifest"),
    "--network",
    plan("network.json"),
    "--keys",
    plan("keys", "registrar-1"),
    "--data",
    plan("roll"),
  ];
  // The cluster's roll has no names, so this gives it some.
  const { members } = (await (await fetch(`${cluster.url("board:1")}/status`)).json()) as { members: number };
  const ids = Array.from({ length: members }, (_, i) => `m${i}`);
  writeFileSync(
    plan("members.csv"),
    `id,name,email\n${ids.map((id) => `${id},Member ${id},${id}@example.org\n`).join("")}`,
  );
  writeFileSync(plan("slots"), `hustings-slots 3 ${cluster.election} ${members}\n${ids.join("\n")}\n`);
  await hustings("roll", "import", plan("members.csv"), "--slots", plan("slots"), ...flags);
  const own = await startDesk(cluster.dir, ...flags);
  try {
    const page = await signIn("Zed", own.url, await hustings("roll", "desk", "add", "Zed", ...flags));
    await find(page, `${ids.at(-1)}`, `Member ${ids.at(-1)}`);
    await shows(page, "You can write a letter");

    const down = cluster
      .urls("board")
      .map((_, i) => `board:${i + 1}`)
      .slice(-Math.ceil(cluster.urls("board").length / 2));
    for (const replica of down) await cluster.kill(replica);
    await act(page, "Replace the code");
    await shows(page, "have not confirmed the change, and may yet make it");
    await shows(page, "your code may stop working at any time");
    await shows(page, "were asked to cancel the code");
    assert.equal(await page.getByText("That did not work").count(), 0);

    const mailing = await startDesk(cluster.dir, ...flags, ...mailFlags);
    t.after(() => mailing.stop());
    const second = await signIn("Abe", mailing.url, await hustings("roll", "desk", "add", "Abe", ...flags));
    await find(second, `${ids.at(-1)}`, `Member ${ids.at(-1)}`);
    for (const name of ["Email the code", "Print a letter"] as const) {
      await Promise.all([second.waitForEvent("load"), act(second, name)]);
      await shows(second, "Nothing was sent, since the replacement of this code is not confirmed");
    }
    assert.deepEqual(codesTo(`${ids.at(-1)}@example.org`), []);

    for (const replica of down) await cluster.restart(replica);
    await until("a replacement", async () => {
      await Promise.all([page.waitForEvent("load"), act(page, "Replace the code")]);
      return (await page.getByText("The old code no longer works. Now print").count()) > 0;
    });
  } finally {
    await own.stop();
  }
});

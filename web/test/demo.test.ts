// An officer holds two overlapping elections at the desk, on the standing servers of `hustings demo --open`.
import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { cpSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { cast, device, heading, launch, press, shows } from "./browser.ts";
import { PROGRAM } from "./cluster.ts";
import { startDemo } from "./demo.ts";
import { freePort, until } from "./engines.ts";
import { inspect } from "./inspect.ts";
import { click } from "./officerpage.ts";

const follow = (page: Page, name: string) => page.getByRole("link", { name, exact: true }).click();
const stage = (page: Page, words: string) => page.locator(`.badge:text-is("${words}")`).waitFor();

async function begin(page: Page, office: string, title: string) {
  await follow(page, "Elections");
  await page.getByLabel("Office").selectOption({ label: office });
  await click(page, "Write a new election");
  await page.getByLabel("Title of the election").fill(title);
}

async function call(page: Page) {
  await click(page, "Call");
  await click(page, "Call this election");
  await click(page, "Call it");
  await page.getByText("Called the election.").waitFor();
}

async function vote(member: Page, answer: string) {
  await press(member, "start");
  await member.getByRole("radio", { name: answer }).check();
  await press(member, "toReview");
  await cast(member);
}

test("an officer holds two overlapping elections, from the call to the declaration", async (t) => {
  const dir = mkdtempSync(join(tmpdir(), "hustings-desk-"));
  const demo = startDemo("--dir", join(dir, "demo"));
  const browser = await launch();
  const run = (cwd: string, ...args: string[]) => {
    const { status, stdout, stderr } = spawnSync(PROGRAM, args, { cwd, encoding: "utf8" });
    assert.equal(status, 0, stderr);
    return stdout.trim();
  };
  const open = async (url: string) => (await device(browser)).open(url);

  // The desk under test has nothing but the secretary's key and the charter, as after the loss of its machine.
  const [folder, url] = [join(dir, "desk"), `http://127.0.0.1:${await freePort()}`];
  const serve = () => spawn(PROGRAM, ["desk", "--url", url], { cwd: folder, stdio: "ignore" });
  let desk: ReturnType<typeof serve> | undefined;
  t.after(async () => {
    desk?.kill("SIGKILL");
    demo.child.stdin.end("\n");
    await browser.close();
    assert.deepEqual(await demo.exited, [0, null]);
    rmSync(dir, { recursive: true });
  });
  const demoLink = await demo.printed(/http:\S+#key=\S+/);
  const calendar = await demo.printed(/http:\S+\/$/);
  for (const name of ["keys", "charter.json"])
    cpSync(join(dir, "demo/secretary", name), join(folder, name), { recursive: true });
  desk = serve();
  await until("the desk", () =>
    fetch(url).then(
      () => true,
      () => false,
    ),
  );

  const secretary = await open(run(folder, "desk", "link", "Ann", "--url", url));
  await follow(secretary, "People");
  await secretary.getByLabel("Name").fill("Bo");
  for (const name of ["northern", "southern"]) await secretary.getByRole("checkbox", { name }).check();
  await click(secretary, "Make the link");
  const page = await open(await secretary.getByLabel("The personal link").inputValue());
  await inspect(secretary, "desk-people");
  await heading(page, "Elections");
  assert.equal(await page.getByText("The annual election").count(), 0);

  await begin(page, "The southern harbour's secretary", "Too soon");
  await page.getByLabel("Title", { exact: true }).fill("A shed");
  await page.getByLabel("Opens", { exact: true }).fill("2020-01-01T12:00");
  await click(page, "Call");
  await page.getByText(/least_notice is .* \(the charter's rule H7\)/).waitFor();

  await begin(page, "The northern harbour's secretary", "A new <b>delegate</b>");
  await page.getByLabel("The officer may stop the poll early").check();
  await page.getByLabel("Title", { exact: true }).fill("Delegate");
  await page.getByLabel("How members vote").selectOption("approval");
  await page.getByLabel("Seats").fill("1");
  for (const [i, name] of ["Alder", "Birch", "Cedar"].entries()) {
    await click(page, "Add candidate");
    await page
      .getByRole("group", { name: `Candidate ${i + 1}`, exact: true })
      .getByLabel("Name")
      .fill(name);
  }
  await page
    .getByLabel("Logo")
    .setInputFiles({ name: "logo.png", mimeType: "image/png", buffer: await page.screenshot() });
  await page.getByText("One is in use.").waitFor();
  await inspect(page, "desk-draft");
  await click(page, "Ballot");
  await press(page, "start");
  await page.getByText("Cedar").waitFor();
  await call(page);

  // The desk is killed with that call under way, and goes on with it.
  const delegate = page.url();
  desk.kill("SIGKILL");
  await once(desk, "exit");
  desk = serve();
  await stage(page, "Open");

  await begin(page, "The northern harbour's secretary", "The ice plant");
  await page.getByLabel("The officer may stop the poll early").check();
  await page.getByLabel("Title", { exact: true }).fill("Build it");
  await click(page, "Call");
  await inspect(page, "desk-call");
  await call(page);
  await stage(page, "Open");
  const motion = page.url();
  await page.getByText("Give members more time").click();
  const closes = page.getByLabel("New closing time", { exact: true });
  await closes.fill((await closes.inputValue()).replace("T12:00", "T15:30"));
  await click(page, "Extend the poll");
  await page.getByText("This moves the closing time 3 hours 30 minutes later").waitFor();
  await click(page, "Extend it");
  await page.locator("dd").getByText("15:30").waitFor();

  const voted = vote(await open(await demo.link("north", 2)), "Against");
  await page.goto(delegate);
  await page.getByText("Withdraw a candidate").click();
  await page.getByLabel("Candidate").selectOption({ label: "Cedar" });
  await click(page, "Withdraw the candidate");
  await click(page, "Withdraw");
  const [command = "", place = ""] = await until("the registrar's step", async () => {
    const texts = await page.locator(".notice code").allTextContents();
    return texts.length > 0 ? texts : undefined;
  });
  await inspect(page, "desk-election");
  run(join(dir, "demo/group-1", place), ...command.split(" ").slice(1), "--yes");
  await page.getByRole("cell", { name: "Cedar is withdrawn from: Delegate." }).waitFor();

  await page.getByLabel("Candidate").selectOption({ label: "Alder" });
  await click(page, "Withdraw the candidate");
  await click(page, "Withdraw");
  await page.getByText("Withdrawing Alder waits").waitFor();

  await voted;
  const elections = [
    { address: delegate, outcome: /^Elected: Birch$/ },
    { address: motion, outcome: /not carried/ },
  ];
  const { origin, pathname, hash } = new URL(await demo.link("north", 1));
  const given = new URLSearchParams(hash.slice(1));
  const flags = {
    board: origin + pathname,
    election: given.get("e"),
    code: given.get("c"),
    mark: "contest-1=Birch",
    gap: "0s",
    dir,
  };
  run(dir, "vote", "--yes", ...Object.entries(flags).map(([name, value]) => `--${name}=${value}`));
  await follow(secretary, "Elections");
  for (const name of ["The annual election", "The ice plant", "Too soon"])
    await secretary.getByRole("link", { name }).waitFor();
  await inspect(secretary, "desk-overview");

  for (const { address } of elections) {
    await page.goto(address);
    await page.getByText("1 of 30 members have voted").waitFor();
    await click(page, "Stop the poll now");
    if (address === delegate) await page.getByRole("dialog").getByText("Alder is not withdrawn yet").waitFor();
    await click(page, "Stop it");
    await page.getByRole("dialog").waitFor({ state: "detached" });
  }
  for (const { address, outcome } of elections) {
    await page.goto(address);
    await stage(page, "Declared");
    const [download] = await Promise.all([page.waitForEvent("download"), follow(page, "Download the declaration")]);
    assert.match(/class="outcome">(.*?)</.exec(readFileSync(await download.path(), "utf8"))?.[1] ?? "", outcome);
  }
  await inspect(page, "desk-result");

  // Members find both results on the public page, and by their own links once the live pages have gone.
  const member = await open(calendar);
  await until("both results", async () => (await member.reload(), (await member.locator("dd").count()) === 2));
  await member.getByRole("heading", { name: "A new <b>delegate</b>" }).waitFor();
  await member.getByRole("link", { name: "Vote with your codes" }).waitFor();
  await inspect(member, "desk-calendar");
  const late = await demo.link("north", 1);
  await until("the record", () =>
    fetch(late).then(
      ({ redirected }) => redirected,
      () => false,
    ),
  );
  await member.goto(late);
  await shows(member, "resultSigned");

  await (await open(demoLink)).getByRole("link", { name: "The annual election" }).waitFor();
  await follow(secretary, "People");
  await click(secretary, "Revoke the link of Bo");
  await click(secretary, "Revoke it");
  await heading(page, "Open your personal link");
});

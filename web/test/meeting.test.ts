/**
 * A chair and three members hold a meeting on five groups' real servers. Each step waits for what a page shows, and never
 * for a time. A ballot is kept from its nodes, or from its receipt, by holding its requests until after the close.
 */
import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, test } from "node:test";
import type { Browser, Locator, Page } from "playwright-core";
import { checkRecord, type Report } from "../checker/check.ts";
import { folderSource } from "../checker/folder.ts";
import { en } from "../locale/all.ts";
import { generate } from "../protocol/lists.ts";
import { checkCodeOf, comeBack, device, downloaded, heading, launch, press, shows, unfold } from "./browser.ts";
import { Chartered, type Group } from "./chartered.ts";
import { hustings } from "./cluster.ts";
import { until } from "./engines.ts";
import { freeAddress } from "./folders.ts";
import { audit, inspect } from "./inspect.ts";

const OFFICE = `[[office]]
id = "annual"
title = "The chair"
least_notice = "0s"
classes = true
meetings = true
omission = true
`;
const MEETING = `version = 6
meeting = true
title = "Harbourline annual meeting"
opens = 2020-01-01T09:00:00Z
closes = ${new Date(Date.now() + 86_400_000).toISOString().slice(0, 19)}Z
class = [{ id = "full", title = "Full members" }, { id = "associate", title = "Associates" }]
`;
/** The full members are just enough to vote in secret by themselves. */
const MEMBERS = generate(21, (i) => `${i},Member ${i},member${i}@members.example,${i > 0 ? "full" : "associate"}\n`);

const groups = new Chartered();
let browser: Browser;
let name: string;
let chair: Page;
let screen: Page;

before(async () => {
  [browser] = await Promise.all([launch(), groups.found(OFFICE, `id,name,email,class\n${MEMBERS.join("")}`)]);
  groups.write("secretary/meeting.toml", MEETING);
  const { stdout } = await groups.run("secretary", "call", "annual", "meeting.toml");
  name = /annual-1-\w+/.exec(stdout)?.[0] ?? assert.fail(stdout);
  const desk = `http://${await freeAddress()}`;
  const { stdout: link } = await groups.run("secretary", "desk", "link", "Sam", "--url", desk);
  groups.start("secretary", ["desk", "--url", desk]);
  const pages = `${desk}/meetings/${name}/`;
  await until("the desk", () =>
    fetch(`${pages}state`).then(
      ({ ok }) => ok,
      () => false,
    ),
  );
  const viewport = { width: 1280, height: 720 };
  chair = await (await device(browser, { viewport })).open(link.trim());
  await chair.getByText("Harbourline annual meeting").first().waitFor();
  await chair.goto(pages);
  screen = await (await device(browser, { viewport })).open(`${pages}screen`);
});

after(() => Promise.all([browser.close(), groups.stop()]));

/** Opens both of a member's letters on a new phone. Their slot would choose the page's host, and here the test does. */
async function enter(member: number, host: Group): Promise<Page> {
  const links = await groups.linksTo(`member${member}@members.example`);
  const [first = "", second = ""] = links.map((link) =>
    link.replace(new URL(link).origin, groups.urls.get(host) ?? ""),
  );
  const page = await (await device(browser)).open(first);
  await heading(page, en.welcomeMoreTitle);
  await page.goto(second);
  return page;
}

const appears = (number: number, ...pages: Page[]) => Promise.all(pages.map((page) => heading(page, `Vote ${number}`)));

/** Takes the two taps. */
async function cast(page: Page, role: "radio" | "checkbox" | "button", option: string): Promise<void> {
  await page.getByRole(role, { name: option, exact: true }).click();
  await press(page, "cast");
}

async function vote(...choice: Parameters<typeof cast>): Promise<void> {
  await cast(...choice);
  await heading(choice[0], en.savedTitle);
}

/** Lets a phone's ballots reach the intake nodes, and loses every answer. It returns the wait until one of those was a receipt. */
async function loseReceipts(page: Page): Promise<() => Promise<unknown>> {
  let saved = false;
  await page.route("**/ballot", async (route) => {
    const answer = await route.fetch().catch(() => undefined); // The nodes stop after the adjournment.
    saved ||= !!answer?.ok();
    await route.abort();
  });
  return () => until("a receipt to lose", () => Promise.resolve(saved));
}

/** Waits for a phone to say above its screen what became of an earlier ballot. */
const tellsOf = (page: Page, number: number, fate: string) =>
  page.getByRole("status").getByText(`Vote ${number}: ${fate}`).waitFor();

/** Leaves the meeting on Ada's tablet, and checks there that her ballot on the amendment is for it. */
async function checkAmendment(tablet: Page, checkCode: string): Promise<void> {
  await press(tablet, "leave");
  await press(tablet, "startAgain");
  await press(tablet, "checkTitle");
  await tablet.getByLabel(en.checkRound).fill("2");
  await press(tablet, "continue");
  await tablet.getByLabel(en.code, { exact: true }).fill((await groups.linksTo("member1@members.example")).join(" "));
  await tablet.getByLabel(en.checkCode, { exact: true }).fill(checkCode);
  await tablet.locator(".marked", { hasText: "Amendment" }).getByText(en.for, { exact: true }).waitFor();
}

const card = (number: number) => chair.getByRole("region", { name: `Vote ${number}`, exact: true });
const click = (within: Page | Locator, name: string | RegExp) =>
  within.getByRole("button", { name, exact: true }).click();

/** Gives an order that asks first. */
async function order(within: Page | Locator, name: string, reason?: string): Promise<void> {
  const dialog = chair.getByRole("dialog");
  await click(within, name);
  if (reason) await dialog.getByRole("textbox").fill(reason);
  await click(dialog, name);
  await dialog.waitFor({ state: "detached" });
}

/** Sends the chair's form, which is emptied once the groups have it. */
async function send(how: "Put to the vote" | "Prepare"): Promise<void> {
  await click(chair, how);
  await until("an empty form", async () => (await chair.getByLabel("Title").inputValue()) === "");
}

/** Closes a vote, and waits for its verified result on the hall's screen. */
async function close(number: number, result: RegExp): Promise<void> {
  await order(card(number), "Close now");
  await screen
    .locator("main", { hasText: `Vote ${number}` })
    .locator(".outcome", { hasText: result })
    .waitFor();
}

test("a chair and three members hold a meeting with an amendment, a run-off and a killed group", async () => {
  const [ada, ben] = await Promise.all([enter(1, "Society"), enter(0, "Guild")]);
  await heading(ada, en.presentTitle);
  await audit(ada, "meeting-present");

  // A motion for the full members is prepared, and nobody's phone shows it.
  await chair.getByLabel("Title").fill("Raise the dues");
  await chair.getByLabel("Wording").fill("That the dues be raised to £50.");
  await chair.getByLabel("Associates").uncheck();
  await send("Prepare");

  // An amendment from the floor comes first. Cleo is late, and the answer to her cast is lost.
  await click(card(1), "Copy it into the next vote");
  await chair.getByLabel("Title").fill("Amendment <b>one</b>");
  await chair.getByLabel("Wording").fill("That “£50” be replaced by “£45”.");
  await chair.getByLabel("Associates").check();
  await send("Put to the vote");
  const cleo = await enter(2, "Scrutineer");
  await appears(2, ada, ben, cleo);
  await ada.getByRole("heading", { name: "Amendment <b>one</b>" }).waitFor();
  await ada.getByText("That “£50” be replaced by “£45”.").waitFor();
  await press(ada, "cast");
  await shows(ada, "blankWarning");
  await inspect(ada, "meeting-motion");
  const lost = await loseReceipts(cleo);
  await Promise.all([vote(ada, "radio", "For"), vote(ben, "radio", "For"), cast(cleo, "radio", "Against"), lost()]);
  await unfold(ada, "yourReceipt");
  const [receipt, checkCode] = [await downloaded(ada, "downloadReceipt"), await checkCodeOf(ada)];
  await audit(ada, "meeting-saved");

  // Ada's tablet finds her ballot taken, and leaves the later ones to her phone.
  const tablet = await enter(1, "Scrutineer");
  await heading(tablet, en.roundTakenTitle);
  await audit(tablet, "meeting-taken");
  const claims: string[] = [];
  tablet.on("request", (request) => request.url().includes("/claim") && claims.push(request.url()));

  // Dan has lost a phone that had claimed, so the one with his new code waits for the next vote, and does not yield.
  const dan = await enter(3, "Society");
  await until("Dan's claim", async () => {
    const { rounds } = (await (await fetch(new URL("state", chair.url()))).json()) as { rounds: { claims: number }[] };
    return rounds[1]?.claims === 4;
  });
  await dan.goto(dan.url().replace(/#.*|$/, new URL(await groups.reissue(name, 3)).hash));
  await heading(dan, en.roundEarlierTitle);
  assert.equal(await dan.getByText(en.yieldingText).count(), 0);
  await dan.close();

  await close(2, /is carried/);
  await heading(cleo, en.roundDoubtTitle);
  await cleo.reload();
  await heading(cleo, en.roundDoubtTitle);
  await cleo.unrouteAll({ behavior: "ignoreErrors" });
  await heading(cleo, en.savedTitle);

  // Ben is an associate, and has no vote on the motion. Cleo's ballot is held up until after the close.
  await click(card(1), "Put vote 1");
  await appears(1, ada, cleo, tablet);
  await heading(ben, en.roundOthersTitle);
  await cleo.route("**/ballot", (route) => route.abort());
  await Promise.all([
    vote(ada, "radio", "Against"),
    cast(cleo, "radio", "For"),
    cleo.waitForEvent("requestfailed", (request) => request.url().endsWith("/ballot")),
  ]);
  await close(1, /not carried|is lost/);
  await heading(cleo, en.roundDoubtTitle);
  await cleo.unrouteAll({ behavior: "ignoreErrors" });
  await heading(cleo, en.roundLateTitle);
  await heading(tablet, en.closedTitle);

  // One vote holds a ranking and a motion. The ranking is tied.
  await chair.getByLabel("Title").fill("Treasurer");
  await chair.getByLabel("Kind of vote").selectOption("scottish-stv");
  await chair.getByLabel("Candidates").fill("Dara\nEmil\nFay");
  await click(chair, "Add a question to this vote");
  await chair.getByLabel("Title").last().fill("Keep the auditors");
  await click(chair, "Put to the vote");
  await appears(3, ada, ben, cleo);
  await tellsOf(cleo, 1, en.pastLate);
  await audit(cleo, "meeting-several");
  async function rank(page: Page, candidate: string) {
    await click(page, candidate);
    await vote(page, "radio", "For");
  }
  await Promise.all([rank(ada, "Dara"), rank(ben, "Emil")]);
  await order(card(3), "Close now");
  await heading(cleo, en.closedTitle);

  // The group that gave Ben his page dies in the run-off, which is void and put again without it.
  await click(card(3), /^Write a run-off between Dara and Emil/);
  await send("Put to the vote");
  await appears(4, ada, ben, cleo);
  await vote(ada, "checkbox", "Dara");
  groups.kill("Guild");
  await order(
    chair.getByRole("listitem").filter({ hasText: "Guild" }).filter({ hasText: "No answer" }),
    "Leave it out",
  );
  await order(card(4), "Make it void", "The Guild's mixer is lost.");
  await heading(ada, en.roundVoidTitle);
  await click(card(4), "Write it again");
  await send("Put to the vote");
  await appears(5, ada, ben, cleo);
  await tellsOf(ada, 4, en.pastVoid);
  await ben.getByText(/without these organisations’ servers: Guild\./).waitFor();

  // Cleo's phone loses her last receipt, and then its connection until the meeting is over.
  const lostAgain = await loseReceipts(cleo);
  await Promise.all([
    vote(ada, "checkbox", "Dara"),
    vote(ben, "checkbox", "Emil"),
    cast(cleo, "checkbox", "Emil"),
    lostAgain(),
  ]);
  await cleo.route("**/meeting?*", (route) => route.abort());
  await until("word of the lost connection", () => comeBack(cleo).then(() => cleo.getByText(en.cutOff).isVisible()));
  await Promise.all([close(5, /Emil/), checkAmendment(tablet, checkCode)]);
  assert.deepEqual(claims, []);

  await order(chair, "Adjourn");
  await heading(ben, en.adjournedTitle);
  const exported = join(groups.dir, "secretary/records");
  await until("the published record", async () => {
    const { stderr } = await groups.run("secretary", "charter", "export", groups.urls.get("Society") ?? "", exported);
    return stderr.includes("Its finished elections: 1.");
  });
  await cleo.unroute("**/meeting?*");
  await heading(cleo, en.adjournedTitle);
  await unfold(cleo, "pastTitle");
  const fates = cleo.locator(".past .fate");
  await fates.first().filter({ hasText: en.pastSaved }).waitFor();
  await fates.nth(2).waitFor();
  assert.deepEqual(
    (await fates.allInnerTexts()).map((fate) => fate.trim()),
    [en.pastSaved, en.pastSaved, en.pastLate],
  );
  await audit(cleo, "meeting-adjourned");

  // Both checkers find the ballots of which the phones told, and Ada's receipt among them.
  const record = join(exported, name, "record");
  const first = JSON.parse(await hustings("verify", "--json", "--seen", receipt.path, record)) as Report;
  const second = await checkRecord([folderSource(record)], { seen: [receipt.text] });
  assert.equal(second.verdict, "verified", second.failure?.message);
  const outcomes = ({ rounds = [] }: Report) => rounds.map((round) => round.void ?? round.result);
  assert.deepEqual(outcomes(second), outcomes(first));
  assert.deepEqual(
    second.rounds?.map((round) => round.result?.ballots ?? round.void?.reason),
    [1, 3, 2, "The Guild's mixer is lost.", 3],
  );
});

// An officer writes an election on their page. three.test.ts shows its checklist and turnout during a poll.
import assert from "node:assert/strict";
import { appendFileSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test, type TestContext } from "node:test";
import type { Route } from "playwright-core";
import { device, heading, launch, press } from "./browser.ts";
import { day, startClub } from "./club.ts";
import { hustings } from "./cluster.ts";
import { freePort, until } from "./engines.ts";
import { inspect } from "./inspect.ts";
import { click, save, serveOfficerPage } from "./officerpage.ts";

const dir = mkdtempSync(join(tmpdir(), "hustings-officer-"));
const file = join(dir, "election.toml");
const stored = () => readFileSync(file, "utf8");
await hustings("init", file, "--layout", "three");
const original = `${stored()}\n[translations.es]\n"Board of directors" = 'Junta'   # the form has no such field\n`;
const [server, browser] = await Promise.all([serveOfficerPage(dir), launch()]);

after(async () => {
  await browser.close();
  server.stop();
  rmSync(dir, { recursive: true });
});

async function open(t: TestContext, url = server.url) {
  writeFileSync(file, original);
  const computer = await device(browser);
  t.after(() => computer.close());
  return computer.open(url);
}

test("the form changes its own lines of the file, and no others", async (t) => {
  const page = await open(t);
  const group = (name: string) => page.getByRole("group", { name, exact: true });
  await page.getByLabel("Title of the election").fill('The "Quay" <b>vote</b>');
  await page.getByText("Contest 1:").click();
  await page.getByLabel("Seats").fill("many");
  await click(page, "Add candidate");
  await group("Contest 1").getByText("Give a whole number").waitFor();
  await group("Candidate 4").getByLabel("Name").fill("Siân Pryce");
  await group("Candidate 4").getByLabel("Statement").fill("One.\nTwo.");
  await page.getByLabel("Seats").fill("3");
  await inspect(page, "officer-form");
  await click(page, "Move candidate 4 up");
  await click(page, "Remove contest 1");
  await click(page, "Undo edit");
  await page.getByText("Group 3:").click();
  await group("Group 3").getByLabel("Name").fill("Harbour Audit");
  assert.equal(stored(), original);
  await save(page);
  const added = 'name = "Siân Pryce"\nstatement = """\nOne.\nTwo."""\n\n[[contest.candidate]]\n';
  const expected = original
    .replace('"Annual election"', String.raw`"The \"Quay\" <b>vote</b>"`)
    .replace("seats = 2", "seats = 3")
    .replace('name = "Third Candidate"', `${added}$&`)
    .replaceAll("Your Outsider", "Harbour Audit");
  assert.equal(stored(), expected);
  await click(page, "Summary");
  await page.getByText('any 2 of "Your Society", "Your Scrutineer" and "Harbour Audit"').waitFor();
  await inspect(page, "officer-summary");
});

test("the ballot has each class's contests, with photographs and translations", async (t) => {
  const page = await open(t);
  await page.getByText("Contest 1:").click();
  await page.getByText("Candidate 1:").click();
  const photo = { name: "first.png", mimeType: "image/png", buffer: await page.screenshot() };
  await page.getByLabel("Photograph").first().setInputFiles(photo);
  await page.getByText("One is in use.").waitFor();
  await click(page, "The file");
  const text = page.getByLabel("Text of the election file");
  const classes = "[[class]]\nid = 'north'\ntitle = 'North'\n[[class]]\nid = 'south'\ntitle = 'South'\n";
  await text.fill((await text.inputValue()).replace("# classes =", "classes =") + classes);
  await inspect(page, "officer-text");
  await click(page, "Ballot");
  await page.getByLabel("Class of member").selectOption("South");
  await press(page, "start");
  await page.waitForFunction(() => document.querySelector<HTMLImageElement>(".photo img")?.naturalWidth);
  await click(page, "Second Candidate");
  await page.getByLabel("Language").selectOption("es");
  await heading(page, "Junta");
  await inspect(page, "officer-ballot");
  await page.getByLabel("Language").selectOption("en");
  await press(page, "toReview");
  await page.locator(".marked").waitFor();
  assert.deepEqual(await page.locator(".marked").allTextContents(), ["Board of directors1Second Candidate"]);
});

test("a save keeps what another editor has written meanwhile", async (t) => {
  const page = await open(t);
  await page.getByLabel("Title of the election").fill("Mine");
  appendFileSync(file, "# theirs\n");
  await click(page, "Save");
  await page.getByText("Nothing was saved").waitFor();
  assert.equal(stored(), `${original}# theirs\n`);
  assert.equal(await page.getByLabel("Title of the election").inputValue(), "Mine");
});

test("text that the command could not read is neither edited around nor called saved", async (t) => {
  const page = await open(t);
  await click(page, "The file");
  await page.getByLabel("Text of the election file").fill(`${original}# mine\n`);
  await page.route("**/edit", (route) => route.abort(), { times: 1 });
  await click(page, "Write");
  await page.getByText("The command has stopped").waitFor();
  const title = page.getByLabel("Title of the election");
  if (!(await title.isVisible())) await click(page, "Check it now");
  await title.fill("Mine");
  await save(page);
  assert.equal(stored(), `${original.replace('"Annual election"', '"Mine"')}# mine\n`);
  assert.equal(await page.getByRole("alert").count(), 0);
});

test("the message of a failed save goes with the next that succeeds", async (t) => {
  const page = await open(t);
  await page.getByLabel("Title of the election").fill("Mine");
  await page.route("**/save", (route) => route.fulfill({ status: 409, body: "nothing was saved" }), { times: 1 });
  await click(page, "Save");
  await page.getByText("Nothing was saved").waitFor();
  await save(page);
  assert.equal(await page.getByText("Nothing was saved").count(), 0);
});

test("a save whose answer is lost neither makes other text look saved nor stops the next", async (t) => {
  const page = await open(t);
  const title = page.getByLabel("Title of the election");
  await title.fill("First");
  await page.route("**/save", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await click(page, "Save");
  await page.getByText("The command has stopped").waitFor();
  await click(page, "Undo edit");
  await until("the old title", async () => (await title.inputValue()) === "Annual election");
  assert.equal(await page.getByText("Saved.", { exact: true }).count(), 0);
  await title.fill("Second");
  await save(page);
  assert.match(stored(), /^title = "Second"/m);
});

test("a file that has gone is not called saved after Save", async (t) => {
  const page = await open(t);
  await page.getByLabel("Title of the election").waitFor();
  rmSync(file);
  await Promise.all([page.waitForResponse("**/save"), click(page, "Save")]);
  await page.waitForResponse("**/open");
  assert.match(await page.getByLabel("Saving").innerText(), /Not saved yet.*no such file/s);
});

test("the form reserves seats, and turns paper ballots on and off", async (t) => {
  const page = await open(t);
  const mistakes = () => page.locator("main .notice li").count();
  await page.getByText("More settings").first().click();
  const before = await mistakes();
  await page.getByLabel("Address for paper ballots").fill("1 Quay Street");
  await page.getByText("Contest 1:").click();
  await click(page, "Add limit");
  await page.getByLabel("Kind of candidate").fill("Young");
  await page.getByLabel("Fewest they win").fill("1");
  await page.getByText("Candidate 2:").click();
  await page.getByRole("checkbox", { name: "Young" }).check();
  await save(page);
  assert.equal(await mistakes(), before, await page.locator("main .notice").innerText());
  assert.match(stored(), /^\[paper]\nreturn_address = "1 Quay Street"$/m);
  assert.match(stored(), /^\[\[contest.limit]]\ntag = "Young"\nleast = 1$/m);
  await page.getByLabel("Address for paper ballots").fill("");
  await save(page);
  assert.equal(await mistakes(), before);
  assert.doesNotMatch(stored(), /^\[paper]/m);
});

test("the form takes constituencies from a spreadsheet, translations and the wording of mail", async (t) => {
  const page = await open(t);
  const sheet = (text: string) => ({ name: "list.csv", mimeType: "text/csv", buffer: Buffer.from(text) });
  await page.getByText("Constituencies", { exact: true }).click();
  await page
    .getByLabel("Spreadsheet of candidates")
    .setInputFiles(sheet("constituency,rule\nNorth,motion\nSouth,motion\n"));
  await page.getByLabel("Member list", { exact: true }).setInputFiles(sheet(`Branch\n${"North\nSouth\n".repeat(20)}`));
  await page.getByLabel("Columns of the member list").fill("Branch\n");
  await page.getByLabel("Title of the election").fill('Yes/no: "a.b"');
  await page.getByText("Translations and mail").click();
  await page.getByLabel("Another language").fill("pt-BR");
  await page.keyboard.press("Enter");
  const portuguese = page.getByRole("group", { name: /^português/i });
  await portuguese.getByLabel('Yes/no: "a.b"').fill("Sim/não");
  await portuguese.getByText("Wording of members’ mail").click();
  await page.locator('[id="mail/pt-BR/subject"]').fill("Vote: {title}");
  await page
    .getByRole("group", { name: /^español/i })
    .getByLabel("Board of directors")
    .fill("");
  await save(page);
  const added = '[translations.pt-BR]\n"Yes/no: \\"a.b\\"" = "Sim/não"\n\n[mail.pt-BR]\nsubject = "Vote: {title}"\n';
  assert.ok(stored().endsWith(added) && !/^\[translations.es/m.test(stored()), stored().slice(-500));
  await click(page, "Ballot");
  await page.getByLabel("Class of member").selectOption("South");
});

test("the checklist finds a club that runs beside the file", async (t) => {
  const election = `version = 5\ntitle = "Club"\nopens = "${day(0)}"\ncloses = "${day(3)}"\n[[contest]]\nid = "a"\nrule = "motion"\ntitle = "A"\n`;
  const club = await startClub({ "election.toml": election, "members.csv": "id,name\nm1,Ann\nm2,Bo\nm3,Cy\n" });
  const own = await serveOfficerPage(club.path(".."));
  t.after(() => (own.stop(), club.stop()));
  const page = await open(t, own.url);
  await click(page, "Checklist and turnout");
  await page.getByRole("heading", { name: "Turnout", exact: true }).waitFor();
});

test("text that the command has not taken stays, and is not called saved", async (t) => {
  const own = await serveOfficerPage(dir);
  const page = await open(t, own.url);
  const title = page.getByLabel("Title of the election");
  await title.waitFor();
  own.stop();
  await until("the command to stop", () =>
    fetch(own.url).then(
      () => false,
      () => true,
    ),
  );
  await title.fill("Mine");
  await click(page, "The file");
  await page.getByText("The command has stopped").waitFor();
  await click(page, "Write");
  assert.equal(await title.inputValue(), "Mine");
  await page.getByText("Not saved yet.").waitFor();
  await click(page, "Discard this text");
  await page.getByText("Saved.", { exact: true }).waitFor();
  assert.equal(await title.inputValue(), "Annual election");
});

test("the page follows another editor, and keeps text that it cannot put in that file", async (t) => {
  const page = await open(t);
  await page.getByText("Contest 1:").click();
  writeFileSync(file, 'contest = [{ id = "shed", rule = "motion", title = "A shed" }]\n');
  await page.getByText("Contest 1: A shed").waitFor();
  await page.locator("details.item").evaluate((fold: HTMLDetailsElement) => (fold.open = true));
  await page.getByLabel("Wording").fill("Build it.");
  await click(page, "Save");
  await page.getByText("The file lacks what you typed").waitFor();
  await page.getByText("Not saved yet.").waitFor();
  assert.equal(await page.getByLabel("Wording").inputValue(), "Build it.");
});

test("a removed candidate takes their comments and references along", async (t) => {
  const page = await open(t);
  await click(page, "The file");
  const text = page.getByLabel("Text of the election file");
  const rules = 'recommended = ["First Candidate"]\n[[contest.limit]]\ntag = "Young"\nleast = 1\n';
  await text.fill(
    original.replace("shuffle = true\n", rules).replace('name = "First Candidate"', '$&\ntags = ["Young"]'),
  );
  await click(page, "Write");
  await page.getByText("Contest 1:").click();
  await page.getByText("Candidate 1:").click();
  await click(page, "Remove candidate 1");
  await save(page);
  assert.doesNotMatch(stored(), /^recommended|first\.jpg/m);
  await page.getByRole("listitem").getByText('add tags = ["Young"]').waitFor();
});

test("an edit that waits behind a removal does not reach the next candidate", async (t) => {
  const page = await open(t);
  await page.getByText("Contest 1:").click();
  await page.getByText("Candidate 1:").click();
  const held = new Promise<Route>((resolve) => void page.route("**/edit", resolve, { times: 1 }));
  await click(page, "Remove candidate 1");
  await click(page, "Remove candidate 1");
  await (await held).continue();
  await save(page);
  assert.doesNotMatch(stored(), /^name = "First Candidate"/m);
  assert.match(stored(), /^name = "Second Candidate"/m);
});

test("text that waits behind an undo neither reaches another candidate nor shows in their field", async (t) => {
  const page = await open(t);
  await page.getByText("Contest 1:").click();
  await page.getByText("Candidate 1:").click();
  await click(page, "Remove candidate 1");
  await page.getByText("Candidate 2: Third Candidate").click();
  const held = new Promise<Route>((resolve) => void page.route("**/save", resolve, { times: 1 }));
  await click(page, "Save");
  await click(page, "Undo edit");
  const statement = page.getByRole("group", { name: "Candidate 2", exact: true }).getByLabel("Statement");
  await statement.fill("I am the third.");
  await statement.blur();
  await (await held).continue();
  await page.getByText("Candidate 3: Third Candidate").waitFor();
  await Promise.all([page.waitForResponse("**/save"), click(page, "Save")]);
  assert.equal(stored(), original);
  await page.getByText("The file lacks what you typed").waitFor();
  assert.equal(await statement.inputValue(), "");
});

test("another site can neither call the server nor frame the page, even with its address", async (t) => {
  const port = await freePort();
  const site = createServer((_, response) => response.end("<!doctype html><body>")).listen(port, "127.0.0.1");
  const page = await browser.newPage();
  t.after(() => page.close().then(() => void site.close()));
  await page.goto(`http://127.0.0.1:${port}`);
  const outcome = await page.evaluate(async (src) => {
    const frame = document.body.appendChild(Object.assign(document.createElement("iframe"), { src }));
    await new Promise((resolve) => frame.addEventListener("load", resolve));
    const request = {
      method: "POST",
      body: "null",
      headers: { Authorization: `Bearer ${new URL(src).hash.slice(1)}` },
    };
    return fetch(new URL("/open", src), request).then(String, () => "refused");
  }, server.url);
  assert.equal(outcome, "refused");
  assert.match(page.frames()[1]?.url() ?? "", /^chrome-error:/);
});

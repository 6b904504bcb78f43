/** Release 6's page and what it stored in a browser, on a club that has since been upgraded. make-page.sh says what they hold. */
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readdirSync, readFileSync, statSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import type { BrowserContext, Page } from "playwright-core";
import { device, heading, launch } from "./browser.ts";
import { startClub } from "./club.ts";
import { hustings } from "./cluster.ts";
import { freePort, until } from "./engines.ts";

/** The manifest fixes this address. The club listens at another, as behind a router. */
const PUBLIC = "127.0.0.1:21446";

function unpack(dir: string): void {
  const archive = join(import.meta.dirname, "../../cmd/hustings/testdata/released/page6.tar.gz");
  execFileSync("tar", ["--no-same-owner", "-xzf", archive, "-C", dir]);
  // The anchor holds its own file's time of birth.
  const clubs = join(dir, "state/hustings/clubs");
  const anchor = join(clubs, readdirSync(clubs).join(), "anchor.json");
  const ns = statSync(anchor, { bigint: true }).birthtimeNs;
  const born = `${new Date(Number(ns / 1_000_000n)).toISOString().slice(0, 19)}.${String(ns).slice(-9)}Z`;
  writeFileSync(anchor, readFileSync(anchor, "utf8").replace(/(?<="born":")[^"]*/, born));
}

/** The page is the one that the manifest pins, so these are release 6's words. */
async function voteForBirch(page: Page): Promise<void> {
  const press = (name: string) => page.getByRole("button", { name, exact: true }).click();
  await press("Start on my own device");
  await page.getByRole("checkbox", { name: "Birch" }).check();
  await press("Review my ballot");
  await press("Cast my ballot");
  await heading(page, "Your ballot is saved");
  await page.close();
}

test("after the upgrade, release 6's page shows its receipt, casts its reserved ballot and takes a new member", async (t) => {
  const listen = `127.0.0.1:${await freePort()}`;
  const browser = await launch(`--host-resolver-rules=MAP ${PUBLIC} ${listen}, MAP * ~NOTFOUND`);
  t.after(() => browser.close());
  const visit = () =>
    fetch(`http://${listen}/reach`).then(
      ({ ok }) => ok,
      () => false,
    );
  const [club] = await Promise.all([
    startClub(unpack, ["--listen", listen], `http://${PUBLIC}`),
    until("the club to take a visit", visit),
  ]);
  t.after(() => club.stop());
  const read = (name: string) => readFileSync(club.path(`../${name}`), "utf8");
  const [voted = "", reserved = "", unused = ""] = read("links.txt").split("\n");
  const storageState = JSON.parse(read("browser.json")) as Awaited<ReturnType<BrowserContext["storageState"]>>;
  // The page's notes lapse on a date, and its wallet never does.
  for (const origin of storageState.origins) origin.localStorage = [];
  const phone = await device(browser, { storageState });

  let page = await phone.open(voted);
  await heading(page, "You have already voted");
  await page.getByRole("button", { name: "Download receipt" }).waitFor();
  await page.close();
  page = await phone.open(reserved);
  await page.getByText("Your ballot is reserved").waitFor();
  await voteForBirch(page);
  await voteForBirch(await (await device(browser)).open(unused));

  await club.officer("stop");
  await club.says("Publish ");
  const report = await hustings("verify", club.path("record"));
  for (const line of [/2 +Birch/, /1 +Alder/, /Verified/]) assert.match(report, line);
});

/** A club goes on from a copy by its operator's word, while members' pages hold what the lost machine gave them. */
import assert from "node:assert/strict";
import { renameSync, rmSync } from "node:fs";
import { cp } from "node:fs/promises";
import { after, test } from "node:test";
import type { Page } from "playwright-core";
import { en } from "../locale/en.ts";
import { cast, comeBack, device, heading, launch, press, reserve, shows } from "./browser.ts";
import { day, startClub } from "./club.ts";
import { hustings } from "./cluster.ts";

const ELECTION = `version = 5
title = "Harbour Club"
opens = "${day(0)}"
closes = "${day(3)}"
closes_by_hand = true
grace = "2s"

[[contest]]
id = "board"
rule = "approval"
title = "Board"
seats = 2
candidate = [{ name = "Alder" }, { name = "Birch" }, { name = "Cedar" }]
`;

const browser = await launch();
const club = await startClub({ "election.toml": ELECTION, "members.csv": "id,name\na,Ann\nb,Bo\nc,Cy\nd,Di\n" }, [
  "--yes",
]);
after(() => Promise.all([browser.close(), club.stop()]));

async function mark(page: Page): Promise<Page> {
  await press(page, "start");
  await page.getByRole("checkbox", { name: "Birch" }).check();
  await press(page, "toReview");
  return page;
}

const keepCopy = () => club.restart(() => cp(club.path(""), club.path("../copy"), { recursive: true }));

function putBack(): void {
  rmSync(club.path(""), { recursive: true });
  renameSync(club.path("../copy"), club.path(""));
}

test("a page that has seen a withdrawal which the copy lacks says so, and can still vote", async () => {
  const link = await club.link("d");
  await keepCopy();
  await club.officer("withdraw", "board", "3");
  const page = await mark(await (await device(browser)).open(link));
  await club.restore(putBack);
  await press(page, "cast");
  await shows(page, "changedBack");
  await press(page, "changedRead");
  await cast(page);
});

test("a page shows a club that it has gone back unawares, also if its first try is lost", async (t) => {
  const files = { "election.toml": ELECTION, "members.csv": "id,name\na,Ann\nb,Bo\nc,Cy\n" };
  const unaware = await startClub(files, ["--yes"]);
  t.after(() => unaware.stop());
  const disk = ["club", "state", "backup"].map((name) => unaware.path(`../${name}`));
  const link = await unaware.link("a");
  await unaware.restart(async () => {
    for (const folder of disk) await cp(folder, `${folder}.snapshot`, { recursive: true });
  });
  const page = await mark(await (await device(browser)).open(link));
  await cast(page);
  await unaware.restart(async () => {
    for (const folder of disk) {
      rmSync(folder, { recursive: true });
      await cp(`${folder}.snapshot`, folder, { recursive: true });
    }
  });
  await page.route("**/lost-receipt", (route) => route.abort());
  await comeBack(page);
  await shows(page, "lostText");
  assert.doesNotMatch(await page.locator("main").innerText(), RegExp(`${en.startTitle}|${en.continue}`));
  await page.unroute("**/lost-receipt");
  await unaware.ends();
});

test("after a restore, each member's page ends with exactly one counted ballot", async () => {
  const links = [await club.link("a"), await club.link("b"), await club.link("c")] as const;
  const open = async (link: string) => mark(await (await device(browser)).open(link));
  const [kept, reserved, orphaned] = await Promise.all([open(links[0]), open(links[1]), open(links[2])]);
  await cast(kept);
  await reserve(reserved);
  await shows(reserved, "claimed");
  await keepCopy();
  await reserve(orphaned);
  await shows(orphaned, "claimed");

  await club.restore(putBack);
  await cast(orphaned);
  await cast(reserved);
  await heading(
    await kept
      .context()
      .newPage()
      .then((page) => page.goto(links[0]).then(() => page)),
    en.earlierTitle,
  );
  await shows(await (await device(browser)).open(links[0]), "restoredText");

  await club.officer("stop");
  await club.says("Publish ");
  const report = JSON.parse(await hustings("verify", club.path("record"), "--json")) as Record<string, unknown>;
  assert.deepEqual([report.claims, report.ballots], [4, 4]);
});

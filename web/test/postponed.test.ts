/** A poll whose closing time the replicas move, since no member could vote before it. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { en } from "../locale/en.ts";
import { cast, device, mark, shows } from "./browser.ts";
import { startVenue } from "./venue.ts";

const { cluster, browser } = await startVenue(["-closes", "-1m"]);
await cluster.next();

test("both pages give each extension with its cause, and a member who was turned away gets in", async () => {
  const context = await device(browser);
  const page = await context.open(cluster.member().link);
  const [, cause = ""] = en.extendedForOutage.split("{time}");
  await page.getByText(cause).first().waitFor();
  await shows(page, "inTime");

  const tomorrow = new Date(Date.now() + 24 * 3600_000).toISOString().slice(0, 16).replace("T", " ");
  await cluster.officer("extend", "--until", `${tomorrow} UTC`);
  await cluster.spread(3);
  const extensions = (await context.open(`${cluster.url("board:1")}/board`)).locator(".changes li");
  await extensions.nth(1).waitFor();
  const [first = "", second = ""] = await extensions.allInnerTexts();
  assert.ok(first.endsWith(cause) && second.endsWith("by the election officer."), `${first} ${second}`);
  await mark(page);
  await cast(page);
});

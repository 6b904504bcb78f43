/** What the board page's result says of the lists between partners, which only a record of version 3 can lack. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { checkRecord } from "../checker/check.ts";
import { folderSource } from "../checker/folder.ts";
import { recordVectors, writeFolder } from "../checker/testing.ts";
import { en } from "../locale/board/texts.ts";
import { device } from "./browser.ts";
import { startVenue } from "./venue.ts";

const { cluster, browser } = await startVenue(["-version", "3"]);
await cluster.next();
await cluster.vote(cluster.member().codes, "ferry=for");
await cluster.next();

/** Opens the board page, and returns its result. With `news`, the page's checker says that, or nothing if it is null. */
async function resultPanel(news?: object | null) {
  const context = await device(browser);
  await context.addInitScript((json) => {
    if (!json) return;
    const data = JSON.parse(json) as unknown;
    Worker.prototype.postMessage = function ({ check }: { check?: object }) {
      if (check && data) this.dispatchEvent(new MessageEvent("message", { data }));
    };
  }, JSON.stringify(news));
  const page = await context.open(`${cluster.url("board:2")}/board`);
  return page.locator(".card", { has: page.getByRole("heading", { name: en.result, exact: true }) });
}

test("the result says unasked when the list between two partners is missing or false", async (t) => {
  for (const [name, verdict] of [
    ["the middle list is missing", /is missing\.$/],
    ["two partners agree on a false middle list", /is false\.$/],
  ] as const) {
    // No node makes such a record now, so the page gets the checker's report on one that the third release made.
    const { files } = recordVectors("v3/checker").cases.find((each) => each.name === name) ?? assert.fail(name);
    const panel = await resultPanel({ report: await checkRecord([folderSource(writeFolder(t, files))]) });
    await panel.getByText("not every server’s own shuffle is proved").waitFor();
    await panel.getByText(en.verifyDetails).click();
    await panel.getByText(verdict).first().waitFor();
  }
});

test("the result says that the lists are unchecked until every link has passed", async () => {
  await (await resultPanel(null)).getByText(en.resultListsUnchecked).waitFor();
  const panel = await resultPanel();
  await panel.getByText("every check passes").waitFor();
  assert.equal(await panel.getByText(en.resultListsUnchecked).count(), 0);
});

/** Today's board page on a poll that release 3 left in the middle of its mix. Only its record can lack the lists between partners. */
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { checkRecord } from "../checker/check.ts";
import { folderSource } from "../checker/folder.ts";
import { recordVectors, writeFolder } from "../checker/testing.ts";
import { en } from "../locale/board/texts.ts";
import { device, launch } from "./browser.ts";
import { hustings, PROGRAM } from "./cluster.ts";
import { Programs } from "./programs.ts";

/** The released folders fix this address. */
const REPLICA = "http://127.0.0.1:21303";
const [dir, nodes, browser] = [mkdtempSync(join(tmpdir(), "hustings-older-")), new Programs(), await launch()];
after(async () => {
  await Promise.all([browser.close(), nodes.stop()]);
  rmSync(dir, { recursive: true });
});
const archive = join(import.meta.dirname, "../../cmd/hustings/testdata/released/version3.tar.gz");
execFileSync("tar", ["--no-same-owner", "-xzf", archive, "-C", dir]);
const path = (...names: string[]) => join(dir, "mixing", ...names);
for (const role of ["board", "issuer", "mixer"]) {
  for (const name of [1, 2, 3].map((number) => `${role}-${number}`)) {
    const files = ["--manifest", path("manifest.json"), "--network", path("network.json")];
    nodes.run(PROGRAM, () => [role, ...files, "--keys", path(name, "keys"), "--data", path(name, "data")]);
  }
}
await hustings("verify", "--follow", REPLICA);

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
  const page = await context.open(`${REPLICA}/board`);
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

/** An election that began under the earlier release goes on to its result through today's pages. */
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { cast, device, launch, mark, press, shows } from "./browser.ts";
import { startCluster } from "./cluster.ts";

const [cluster, browser] = await Promise.all([startCluster("-version", "1"), launch()]);
after(() => Promise.all([browser.close(), cluster.stop()]));
await cluster.next();

test("a member votes in a poll of version 1, and checks its result in the browser", async () => {
  const { version } = (await (await fetch(`${cluster.url("board:1")}/manifest`)).json()) as { version: number };
  assert.equal(version, 1);
  const context = await device(browser);
  const page = await context.open(cluster.member().link);
  await mark(page);
  await cast(page);
  await cluster.next();

  const board = await context.open(`${cluster.url("board:2")}/board`);
  await shows(board, "resultSigned");
  await press(board, "verifyHere");
  await board.getByText(/^Verified in this browser.*Ballots: 1\.$/).waitFor();
  await context.close();
});

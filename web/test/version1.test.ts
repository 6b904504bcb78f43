/** An election that began under the earlier release goes on to its result through today's pages. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { cast, device, mark, press, shows } from "./browser.ts";
import { startVenue } from "./venue.ts";

const { cluster, browser } = await startVenue(["-version", "1"]);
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

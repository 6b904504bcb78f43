/** Pages that are open while the poll closes. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { en } from "../locale/en.ts";
import {
  cast,
  comeBack,
  device,
  heading,
  loseReplies,
  mark,
  markFromFirst,
  press,
  setTime,
  shows,
  start,
  unfold,
} from "./browser.ts";
import { inspect } from "./inspect.ts";
import { startVenue } from "./venue.ts";

const { cluster, browser } = await startVenue(["-grace", "30"]);
await cluster.next();

test("a member is warned of the close, can claim to finish in the grace period, and learns when it is over", async () => {
  const [context, elsewhere] = [await device(browser), await device(browser)];
  const { deadline } = (await (await fetch(`${cluster.url("board:1")}/status`)).json()) as { deadline: number };
  const slow = await context.newPage();
  await setTime(slow, deadline - 20 * 60);
  const { link } = cluster.member();
  await slow.goto(link);
  await start(slow);
  await slow.locator(".pager").getByText("Voting closes in 20 minutes").waitFor();
  assert.equal(await slow.getByText(en.reserveDo).count(), 0);
  await setTime(slow, deadline - 4 * 60);
  await unfold(slow, "reserveTitle");
  await press(slow, "reserveDo");
  await shows(slow, "reserved");
  await shows(slow, "recoveryText"); // Only that code lets them finish at another host.
  await markFromFirst(slow);

  // This member's ballot is saved, but the receipt is lost and they close the page.
  const hasty = await device(browser);
  const hastyLink = cluster.member().link;
  const unconfirmed = await hasty.open(hastyLink);
  await mark(unconfirmed);
  const lost = loseReplies(unconfirmed, "/ballot");
  await press(unconfirmed, "cast");
  await lost;
  await unconfirmed.close();

  const unclaimed = await elsewhere.open(cluster.member().link);
  await mark(unclaimed);
  const board = await elsewhere.open(`${cluster.url("board:2")}/board`);
  await cluster.next(async () => {
    await shows(board, "lastCallText");
    await comeBack(slow);
    await shows(slow, "closingText");
    await cast(slow);
    await shows(unclaimed, "closedText"); // Nobody has touched this page.
  });

  const returning = await elsewhere.open(link);
  await heading(returning, en.usedTitle);
  await shows(returning, "usedClosedText");
  await shows(returning, "usedUnfinishedTitle"); // A recovery code still brings the receipt.

  await hasty.route("**/ballot", (route) => route.abort()); // The intake nodes have been shut down.
  const anxious = await hasty.open(hastyLink);
  await shows(anxious, "castingClosed");
  await inspect(anxious, "casting-closed");
  await press(anxious, "elsewhereDo");
  await heading(anxious, en.earlierTitle);
  await Promise.all([context.close(), elsewhere.close(), hasty.close()]);
});

/** Pages that are open while the poll closes. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { en } from "../locale/en.ts";
import { at } from "../protocol/lists.ts";
import { STAMP_SIZE } from "../protocol/stamp.ts";
import {
  answer,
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
} from "./browser.ts";
import { inspect } from "./inspect.ts";
import { startVenue } from "./venue.ts";

const { cluster, browser } = await startVenue(["-grace", "45"]);
await cluster.next();

test("a member is warned of the close, finishes in the grace period, and learns when it is over", async () => {
  const [context, elsewhere] = [await device(browser), await device(browser)];
  const { deadline } = (await (await fetch(`${cluster.url("board:1")}/status`)).json()) as { deadline: number };
  const slow = await context.newPage();
  await setTime(slow, deadline - 20 * 60);
  const { link } = cluster.member();
  await slow.goto(link);
  await start(slow);
  await slow.locator(".pager").getByText("Voting closes in 20 minutes").waitFor();
  await shows(slow, "inTime");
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

  const [tardy, offline] = [await elsewhere.open(cluster.member().link), await device(browser)];
  await mark(tardy);
  await shows(tardy, "cast");
  // No request for a stamp gets through from here.
  await offline.route("**/stamp*", (route) => route.abort());
  const unstamped = await offline.open(cluster.member().link);
  await mark(unstamped);
  // This page's own front gives a false stamp, and the page never hears of the last call.
  const deceived = await device(browser);
  await deceived.route(`${cluster.url("issuer:1")}/stamp*`, (route) => answer(route, new Uint8Array(STAMP_SIZE)));
  await deceived.route("**/entries*", (route) => answer(route, []));
  await deceived.route("**/ready*", (route) => answer(route, { turn: "go" }));
  const unaware = await deceived.open(cluster.member().link);
  await mark(unaware);
  const board = await elsewhere.open(`${cluster.url("board:2")}/board`);
  await cluster.next(async () => {
    await shows(board, "lastCallText");
    await slow.close();
    const again = await context.open(link); // The stamp outlasts the tab.
    await shows(again, "closingText");
    await shows(again, "graceLeft");
    await mark(again);
    await Promise.all([cast(again), cast(unaware)]);

    // A newcomer hears the same at their link and at the bare address.
    for (const address of [cluster.member().link, cluster.page])
      await heading(await elsewhere.open(address), en.closedTitle);
    await shows(unstamped, "closedText"); // Nobody has touched this page.
    await shows(unstamped, "closedElsewhere");

    // Only a majority of the groups can take Cast away.
    const doors = cluster.urls("issuer").map((url) => `${url}/door*`);
    for (const door of doors.slice(0, 2)) await tardy.route(door, (route) => answer(route, { grace_ms: 0 }));
    await Promise.all([tardy.waitForResponse(/\/door/), comeBack(tardy)]);
    await Promise.all([tardy.waitForResponse(/\/door/), comeBack(tardy)]);
    await shows(tardy, "cast");
    await tardy.route(at(doors, 2), (route) => answer(route, { grace_ms: 0 }));
    await comeBack(tardy);
    await shows(tardy, "closedText");
    assert.equal(await tardy.getByText(en.closedElsewhere).count(), 0);
    assert.equal((await cluster.status()).phase, "closing");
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
  await Promise.all([context.close(), elsewhere.close(), offline.close(), deceived.close(), hasty.close()]);
});

import assert from "node:assert/strict";
import { test } from "node:test";
import { cast, device, launch, press, shows } from "./browser.ts";
import { LINK, markDemo, startDemo } from "./demo.ts";

test("the open demo prints a link with which a person votes, and then shows the verified result", async (t) => {
  const demo = startDemo();
  t.after(() => demo.child.kill());
  const browser = await launch();
  t.after(() => browser.close());
  const page = await (await device(browser)).open(await demo.printed(LINK));
  await markDemo(page);
  await press(page, "toReview");
  await cast(page);
  const [results] = await Promise.all([page.context().waitForEvent("page"), page.getByRole("link").click()]);

  demo.child.stdin.write("\n");
  await shows(results, "resultSigned");
  await shows(results, "mixerRejected");
  demo.child.stdin.end("\n");
  await demo.printed(/^Verified: /);
  assert.deepEqual(await demo.exited, [0, null]);
});

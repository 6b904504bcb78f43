import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { cast, device, launch, press, shows } from "./browser.ts";
import { PROGRAM } from "./cluster.ts";

test("the open demo prints a link with which a person votes, and then shows the verified result", async (t) => {
  const demo = spawn(PROGRAM, ["demo", "--open"], { stdio: ["pipe", "pipe", "ignore"] });
  const exited = once(demo, "exit");
  t.after(() => demo.kill());
  const lines = createInterface(demo.stdout)[Symbol.asyncIterator]();
  async function printed(pattern: RegExp): Promise<string> {
    for (let line = await lines.next(); !line.done; line = await lines.next()) {
      const found = pattern.exec(line.value);
      if (found) return found[0];
    }
    assert.fail(`the demo printed nothing like ${String(pattern)}`);
  }

  const browser = await launch();
  t.after(() => browser.close());
  const page = await (await device(browser)).open(await printed(/http:\S+#e=\S+/));
  await page.getByRole("button", { name: "Chandlers", exact: true }).click();
  await press(page, "next");
  await page.getByRole("radio", { name: "For" }).check();
  await press(page, "toReview");
  await cast(page);
  await page.getByRole("link").click();

  demo.stdin.write("\n");
  await shows(page, "resultSigned");
  await shows(page, "mixerRejected");
  demo.stdin.end("\n");
  await printed(/^Verified: /);
  assert.deepEqual(await exited, [0, null]);
});

/**
 * `npm run measure` times the page's script with the CPU slowed four times, for three fresh devices in the demo.
 * Each figure includes the script's drawing, so it is more than the cryptography alone.
 */
import type { CDPSession } from "playwright-core";
import { cast, device, launch, press, shows } from "./browser.ts";
import { markDemo, startDemo } from "./demo.ts";

/** Returns the milliseconds that the page's own script runs during some steps. */
async function scriptTime(session: CDPSession, steps: () => Promise<unknown>): Promise<number> {
  await session.send("Profiler.start");
  await steps();
  const { nodes, samples = [], timeDeltas = [] } = (await session.send("Profiler.stop")).profile;
  const own = new Set<number>();
  for (const { id, callFrame, children = [] } of nodes) {
    if (own.has(id) || callFrame.url.startsWith("http")) for (const each of [id, ...children]) own.add(each);
  }
  return Math.round(samples.reduce((sum, id, i) => sum + (own.has(id) ? (timeDeltas[i] ?? 0) : 0), 0) / 1000);
}

const demo = startDemo();
const browser = await launch();
for (let run = 0; run < 3; run++) {
  const link = await demo.link("federation");
  const context = await device(browser);
  const page = await context.newPage();
  const session = await context.newCDPSession(page);
  await session.send("Profiler.enable");
  await session.send("Emulation.setCPUThrottlingRate", { rate: 4 });
  const opening = await scriptTime(session, () => page.goto(link).then(() => shows(page, "startTitle")));
  await markDemo(page);
  const encrypting = await scriptTime(session, () => press(page, "toReview").then(() => shows(page, "cast")));
  const casting = await scriptTime(session, () => cast(page));
  console.log(`opening ${opening} ms, keys + encryption ${encrypting} ms, claim + proof + receipt ${casting} ms`);
  await context.close();
}
await browser.close();
demo.child.stdin.end();

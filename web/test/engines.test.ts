/**
 * The vote in all three browser engines, over HTTPS, with each node on an origin of its own. Each replica serves the
 * page with storage of its own, so another replica's page stands for another device.
 */
import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { ar, en } from "../locale/board/texts.ts";
import { startCluster } from "./cluster.ts";
import { ENGINES, until, type Engine } from "./engines.ts";
import { audit } from "./inspect.ts";
import { readerOf, STEPS } from "./reader.ts";

// This grace period allows the longest wait before a cast.
const cluster = await startCluster("-https", "-grace", "60");
after(() => cluster.stop());
await cluster.next();
assert.ok(["board", "issuer", "intake"].flatMap(cluster.urls).every((url) => url.startsWith("https:")));

const onDevice = (link: string, host: number) => link.replace(cluster.url("issuer:1"), cluster.url(`issuer:${host}`));

function actions(engine: Engine) {
  const reader = readerOf(engine);
  return {
    ...reader,
    waiting: () => reader.shows("castingWait"),
    /** Returns the number of ballots on the board. The page asks, since it accepts the certificate. */
    ballots: async () => {
      const urls = JSON.stringify(cluster.urls("board"));
      return (await engine.evaluate(`Promise.all(${urls}.map((url) => fetch(url + "/status").then((r) => r.json())))
        .then((all) => Math.max(...all.map((status) => status.ballots)))`)) as number;
    },
  };
}

for (const [name, startEngine] of Object.entries(ENGINES)) {
  describe(name, () => {
    let engine: Engine;
    before(async () => (engine = await startEngine()));
    after(() => engine.quit());

    test("a member who leaves at any screen before Cast, and loses all storage, starts again here or on another device", async () => {
      const { press, shows, setWait, loseStorage } = actions(engine);
      const { link } = cluster.member();
      for (const lastStep of ["Saltmarsh Pilots", "Ice Plant", "For", en.toReview]) {
        await engine.reopen(link);
        for (const step of STEPS.slice(0, STEPS.indexOf(lastStep) + 1)) await press(step);
        if (lastStep === en.toReview) await shows("cast");
        await loseStorage();
      }
      await engine.reopen(onDevice(link, 2));
      await setWait("none");
      for (const step of [...STEPS, en.cast]) await press(step);
      await shows("savedTitle");
      await engine.reopen(link);
      await shows("usedTitle");
    });

    // screens.test.ts inspects every screen, but only in Chromium.
    test("the screens of a vote pass axe-core", async () => {
      const { press, shows, setWait, run, speak, says } = actions(engine);
      await engine.reopen(cluster.page);
      await shows("welcomeTitle");
      await audit(engine, "the codes");
      await engine.reopen(cluster.member().link);
      await shows("startTitle");
      await audit(engine, "the start");
      for (const [way, choice] of [
        [en.startOwn, "Saltmarsh Pilots"],
        [en.next, "Ice Plant"],
        [en.next, "For"],
      ] as const) {
        await press(way, choice);
        // The bar at the bottom covers some row at any position, which the reader scrolls out from under it.
        await run(() => document.querySelector<HTMLElement>(".pager")?.style.setProperty("position", "static"));
        await audit(engine, `the part with ${choice}`);
      }
      await press(en.toReview);
      await shows("cast");
      await audit(engine, "the review");
      await setWait("none");
      await press(en.cast);
      await shows("savedTitle");
      await audit(engine, "the receipt");
      await speak("ar");
      await says(ar.savedTitle);
      await audit(engine, "the receipt in Arabic");
      await speak("en");
    });

    test("storage that vanishes at every step, and during the wait, does not stop the vote", async () => {
      const { press, shows, setWait, loseStorage, waiting } = actions(engine);
      await engine.reopen(cluster.member().link);
      await setWait("longest");
      for (const step of [...STEPS, en.cast]) {
        await press(step);
        await loseStorage();
      }
      await waiting();
      await loseStorage();
      await shows("savedTitle");
    });

    test("a page that is closed during the wait sends its ballot, and the next visit gets the receipt", async () => {
      const { press, shows, setWait, waiting, ballots } = actions(engine);
      const { link } = cluster.member();
      await engine.reopen(link);
      await setWait("longest");
      for (const step of [...STEPS, en.cast]) await press(step);
      await waiting();
      const before = await ballots();
      await engine.reopen(`${cluster.url("board:3")}/board`);
      await until("the ballot", async () => (await ballots()) === before + 1);
      await engine.reopen(link);
      await shows("savedTitle");
      assert.equal(await ballots(), before + 1);
    });

    test("a member who claimed on an earlier visit waits too, since asking for changes shows when Cast was pressed", async () => {
      const { press, shows, setWait, waiting } = actions(engine);
      const { link } = cluster.member();
      await engine.reopen(link);
      await press(...STEPS);
      await readerOf(engine).reserve();
      await shows("claimed");
      await press(en.leave, en.leaveAnyway);
      await engine.reopen(link);
      await shows("startClaimed");
      await setWait("longest");
      await press(...STEPS, en.cast);
      await waiting();
    });
  });
}

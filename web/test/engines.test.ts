/**
 * The vote in all three browser engines, over HTTPS, with each node on an origin of its own. Each replica serves the
 * page with storage of its own, so another replica's page stands for another device.
 */
import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { en } from "../locale/board/texts.ts";
import type { Key } from "../ui/text.tsx";
import { startCluster } from "./cluster.ts";
import { ENGINES, until, type Engine } from "./engines.ts";

// This grace period allows the longest wait before a cast.
const cluster = await startCluster("-https", "-grace", "60");
after(() => cluster.stop());
await cluster.next();
assert.ok(["board", "issuer", "intake"].flatMap(cluster.urls).every((url) => url.startsWith("https:")));

const onDevice = (link: string, replica: number) =>
  link.replace(cluster.url("board:1"), cluster.url(`board:${replica}`));

/** The steps from the first screen to the review. */
const STEPS = [en.start, "Saltmarsh Pilots", en.next, "Ice Plant", en.next, "For", en.toReview];

function actions(engine: Engine) {
  const shows = (key: Key) =>
    until(key, () => engine.evaluate(`document.body?.innerText.includes(${JSON.stringify(en[key])})`));
  return {
    shows,
    press: async (name: string) => {
      const [x, y] = (await until(name, () =>
        engine.evaluate(`(() => {
          const controls = [...document.querySelectorAll("button, label, summary")];
          const control = controls.find((each) => each.textContent.trim() === ${JSON.stringify(name)});
          if (!control) return null;
          control.scrollIntoView({ block: "center" });
          const box = control.getBoundingClientRect();
          const place = [Math.round(box.x + box.width / 2), Math.round(box.y + box.height / 2)];
          return control.contains(document.elementFromPoint(...place)) && place;
        })()`),
      )) as [number, number];
      await engine.click(x, y);
    },
    /** Makes the wait before the cast as long or as short as it can be. Nothing secret is drawn four bytes at a time. */
    setWait: (wait: "longest" | "none") =>
      engine.evaluate(`(() => {
        const draw = crypto.getRandomValues.bind(crypto);
        crypto.getRandomValues = (bytes) => (bytes.length === 4 ? bytes.fill(${wait === "none" ? 0 : 255}) : draw(bytes));
      })()`),
    loseStorage: () =>
      engine.evaluate(`new Promise((resolve, reject) => {
        localStorage.clear();
        sessionStorage.clear();
        Object.assign(indexedDB.deleteDatabase("hustings/v1"), { onsuccess: () => resolve(true), onerror: reject });
      })`),
    waiting: () =>
      until("the wait", () =>
        engine.evaluate(`document.querySelector(".tasks .busy")?.textContent === ${JSON.stringify(en.castingWait)}`),
      ),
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
  });
}

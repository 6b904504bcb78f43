/** What a page knew before an outage, a sleep or a lock must not be acted on after it, in all three engines on real nodes. */
import { after, test } from "node:test";
import { en } from "../locale/en.ts";
import { startCluster } from "./cluster.ts";
import { until } from "./engines.ts";
import { OWN_STEPS, startReaders, STEPS, type Reader } from "./reader.ts";

const [cluster, { each, quit }] = await Promise.all([startCluster(), startReaders()]);
after(() => Promise.all([quit(), cluster.stop()]));
await cluster.next();

const NEWS = "[role=alertdialog]";
const INTAKES = ["intake:1", "intake:2", "intake:3"];

test("a Cast with a credential that stalls in an outage is not sent later for a reworded contest", async () => {
  const links = new Map<Reader, string>();
  await each(async (reader) => {
    const { link } = cluster.member();
    links.set(reader, link);
    await reader.reopen(link);
    await reader.press(...STEPS);
    await reader.reserve();
    await reader.shows("claimed");
  });
  for (const party of INTAKES) await cluster.kill(party);
  for (const url of cluster.urls("board")) await until("the outage", async () => !(await fetch(`${url}/can-cast`)).ok);
  await each(async ({ press, shows, reopen }) => {
    await press(en.cast);
    await shows("castingSlow");
    await reopen("about:blank");
  });
  await cluster.change("correct", "audit", "--text", "The auditors may sell its ferry.");
  await cluster.spread(2);
  for (const party of INTAKES) await cluster.restart(party);
  await each(async (reader) => {
    await reader.reopen(links.get(reader) ?? "");
    await reader.says("sell its ferry", NEWS);
  });
});

test("an answer about changes that waited out a sleep is asked for again", async () => {
  await each(async ({ reopen, press, shows, reserve, find, setHidden, run }) => {
    await reopen(cluster.member().link);
    await press(...STEPS);
    await reserve();
    await shows("claimed");
    await find(en.cast);
    await setHidden(true);
    await run(() => {
      const { Date } = window;
      const [ask, now] = [fetch.bind(window), Date.now.bind(Date)];
      const awake = new Promise((resolve) => addEventListener("wake", resolve));
      void awake.then(() => (Date.now = () => now() + 40_000));
      // The replicas' words to the first question are out of date when they come.
      async function answer(url: string, init: object) {
        if (!url.includes("/latest")) return ask(url, init);
        const words = await (await ask(url, init)).text();
        document.body.dataset.asked = "yes";
        await awake;
        return new Response(words);
      }
      Object.assign(window, { fetch: answer });
    });
    await press(en.cast);
    await until("the question", () => run(() => !!document.body.dataset.asked));
  });
  await cluster.change("correct", "audit", "--text", "The auditors may sink its ferry.");
  await cluster.spread(3);
  await each(async ({ run, says }) => {
    await run(() => dispatchEvent(new Event("wake")));
    await says("sink its ferry", NEWS);
  });
});

test("Lock and leave also locks a tab that has just gone to another page", () =>
  each(async ({ reopen, open, tab, press, follow, back, shows, run }) => {
    const { link } = cluster.member();
    await reopen(link);
    await press(...OWN_STEPS);
    await run(() => {
      // However busy the machine, the member is back within the time that a reload may take.
      const set = Reflect.get(Storage.prototype, "setItem");
      Storage.prototype.setItem = function (name, value) {
        set.call(this, name, value.replace(/"until":\d+/, `"until":${Date.now() + 3600_000}`));
      };
    });
    await follow(`${cluster.url("board:1")}/board`);
    await shows("publicBoard", "h1");
    await open(link);
    await shows("resumed");
    await press(en.leave);
    await shows("leftUncastTitle");
    await tab(0);
    await back();
    await shows("leftTitle", "h1");
  }));

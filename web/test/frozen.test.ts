/** A tab whose process is stopped and whose storage the browser evicts, in all three engines on real nodes. */
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { AWAY_MS } from "../client/memory.ts";
import { en } from "../locale/en.ts";
import { startCluster } from "./cluster.ts";
import { until } from "./engines.ts";
import { startLines } from "./line.ts";
import { startReaders, STEPS, type Reader } from "./reader.ts";

const [cluster, { each, quit }] = await Promise.all([startCluster(), startReaders()]);
await cluster.next();
const { host, newLine, stop } = await startLines(cluster);
after(() => Promise.all([quit(), cluster.stop()]).finally(stop));

async function review({ reopen, press, fact }: Reader, line = newLine(cluster.member().link)) {
  await reopen(line.link);
  await press(...STEPS);
  return fact("ballotFingerprint");
}

/**
 * Has the browser drop all that the page has stored. The page hears of that once it is done, since Chromium's own storage
 * now and then goes wrong if it is opened meanwhile (journal/read-cut-off-by-clearing.md).
 */
async function evict({ run, waitFor }: Reader) {
  await run(() => document.body.toggleAttribute("data-evicting", true));
  await run(() => new Promise((resolve) => (indexedDB.open("canary").onsuccess = () => resolve(true))));
  await run((host) => fetch(`${host}/evict`).then(({ ok }) => ok), host);
  await waitFor("the eviction", async () => (await indexedDB.databases()).every(({ name }) => name !== "canary"));
  await run(() => document.body.toggleAttribute("data-evicting", false) || dispatchEvent(new Event("storage")));
}

/**
 * Hides the member's tab behind another, and has it note the longest time for which it does not run. A driven Chromium
 * or WebKit hides no tab, so there the page is only told so, until it is `seen`.
 */
async function hide({ name, run, open, waitFor }: Reader & { name: string }) {
  await run((pretend) => {
    let [last, longest] = [Date.now(), 0];
    setInterval(() => {
      [last, longest] = [Date.now(), Math.max(longest, Date.now() - last)];
      document.body.dataset.stillMs = String(longest);
    }, 100);
    function see(state: string) {
      Object.defineProperty(document, "hidden", { value: state === "hidden", configurable: true });
      Object.defineProperty(document, "visibilityState", { value: state, configurable: true });
      document.dispatchEvent(new Event("visibilitychange"));
    }
    localStorage.removeItem("tab");
    document.addEventListener("visibilitychange", () => localStorage.setItem("tab", document.visibilityState));
    if (!pretend) return;
    see("hidden");
    addEventListener("seen", () => see("visible"));
  }, name !== "Firefox");
  await open(`${host}/other`, name === "Firefox");
  await waitFor("the tab to be hidden", () => localStorage.getItem("tab") === "hidden");
}

/** Freezes the pages for longer than a member may be away, and then turns to the member's tab. */
async function whileFrozen(meanwhile?: () => Promise<void>) {
  const thaws: (() => void)[] = [];
  try {
    await each(async ({ freeze }) => thaws.push(await freeze()));
    await Promise.all([sleep(AWAY_MS + 1000), meanwhile?.()]);
  } finally {
    for (const thaw of thaws) thaw();
  }
  await each(async ({ tab, run, waitFor }) => {
    await tab(0);
    await run(() => dispatchEvent(new Event("seen")));
    const wasFrozen = (ms: number) => !document.hidden && Number(document.body.dataset.stillMs) > ms;
    await waitFor("the sign of a freeze", wasFrozen, AWAY_MS);
  });
}

test("a review whose tab was frozen is locked when it is seen again", async () => {
  await each((reader) => review(reader).then(() => hide(reader)));
  await whileFrozen();
  await each(async ({ lacks, shows }) => {
    await shows("welcomeAway");
    await lacks("Saltmarsh Pilots");
  });
});

test("a stalled Cast whose storage is evicted and whose tab is frozen still ends in its receipt", async () => {
  const fingerprints = new Map<Reader, string>();
  const issuers = cluster.urls("issuer").map((_, i) => `issuer:${i + 1}`);
  await each(async (reader) => fingerprints.set(reader, await review(reader)));
  for (const party of issuers) await cluster.kill(party);
  await each(async (reader) => {
    const { press, shows } = reader;
    await press(en.cast);
    await shows("castingSlow");
    await hide(reader);
    // `evict` holds the notice back only in the tab that it runs in. In Chromium the page still takes itself for hidden.
    if (reader.name === "Chromium") await reader.tab(0);
    await evict(reader);
  });
  await whileFrozen(async () => {
    for (const party of issuers) await cluster.restart(party);
  });
  await each(async (reader) => {
    await reader.shows("savedText");
    assert.equal(await reader.fact("ballotFingerprint"), fingerprints.get(reader));
  });
});

test("a secret that is evicted while its claim is on the way is stored again with the credential", () =>
  each(async (reader) => {
    const { reopen, press, shows, fact, waitFor } = reader;
    const line = newLine(cluster.member().link);
    await review(reader, line);
    line.decide = (url) => (url.endsWith("/claim") ? "cut" : "passed");
    await press(en.reserveTitle, en.reserveDo);
    await until("the claim", () => Promise.resolve(line.log.some(({ fate }) => fate === "cut")));
    await evict(reader);
    line.decide = () => "passed";
    // The page shows the credential while it is still making its storage afresh. Each finished write leaves this note.
    await waitFor("the write", () => localStorage.getItem("hustings/v1/change"));
    await press(en.recoveryTitle);
    const code = await fact("recoveryCode");
    await reopen(line.link);
    await press(en.recoveryTitle);
    assert.equal(await fact("recoveryCode"), code);
    await press(...STEPS, en.cast);
    await shows("savedText");
  }));

test("a read that the browser cuts off does not stop the page", () =>
  each(async (reader) => {
    const { run, waitFor, press, shows } = reader;
    await review(reader);
    await run(() => {
      const open = indexedDB.open.bind(indexedDB);
      const begin = Reflect.get(IDBDatabase.prototype, "transaction");
      IDBDatabase.prototype.transaction = function (...args) {
        IDBDatabase.prototype.transaction = begin;
        const transaction = begin.apply(this, args);
        queueMicrotask(() => transaction.abort());
        return transaction;
      };
      indexedDB.open = (name) => (document.body.toggleAttribute("data-reopened", true), open(name));
      dispatchEvent(new Event("storage"));
    });
    const ended = (words: string) =>
      document.body.hasAttribute("data-reopened") || document.body.innerText.includes(words);
    await waitFor("the read to end", ended, en.storageTitle);
    await reader.lacks(en.storageTitle);
    await press("Change: Buy a second ferry");
    await shows("motionHelp");
  }));

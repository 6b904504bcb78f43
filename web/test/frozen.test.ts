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
 * Drops all that the page has stored, and then tells the page. Firefox and WebKit do it themselves. Chromium gives no
 * sign that its own clearing is over, and loses requests until then, so there a script deletes the same things
 * (journal/testing/bugs/eviction-that-never-ended.md).
 */
async function evict({ name, run, waitFor, loseStorage }: Reader & { name: string }) {
  await run(() => document.body.toggleAttribute("data-evicting", true));
  if (name === "Chromium") {
    await loseStorage();
  } else {
    await run(() => new Promise((resolve) => (indexedDB.open("canary").onsuccess = () => resolve(true))));
    await run((host) => fetch(`${host}/evict`).then(({ ok }) => ok), host);
    await waitFor("the eviction", async () => (await indexedDB.databases()).every(({ name }) => name !== "canary"));
  }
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
    // A script can clear only its own tab's session storage. In Chromium the page still takes itself for hidden.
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
    line.decide = (url) => (url.includes("/claim") ? "cut" : "passed");
    await reader.reserve();
    await until("the claim", () => Promise.resolve(line.log.some(({ fate }) => fate === "cut")));
    await evict(reader);
    // The next write meets a connection that the browser has closed, of which the page has yet to hear.
    await reader.run(() => {
      const begin = Reflect.get(IDBDatabase.prototype, "transaction");
      IDBDatabase.prototype.transaction = function (...args) {
        if (args[1] === "readwrite") {
          IDBDatabase.prototype.transaction = begin;
          this.close();
        }
        return begin.apply(this, args);
      };
      const put = Reflect.get(IDBObjectStore.prototype, "put");
      IDBObjectStore.prototype.put = function (...args) {
        this.transaction.addEventListener("complete", () => document.body.toggleAttribute("data-written", true));
        return put.apply(this, args);
      };
    });
    line.decide = () => "passed";
    // The page shows the credential while it is still making its storage afresh.
    await waitFor("the write", () => document.body.hasAttribute("data-written"));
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
      const open = Reflect.get(IDBFactory.prototype, "open");
      const begin = Reflect.get(IDBDatabase.prototype, "transaction");
      IDBDatabase.prototype.transaction = function (...args) {
        IDBDatabase.prototype.transaction = begin;
        const transaction = begin.apply(this, args);
        queueMicrotask(() => transaction.abort());
        return transaction;
      };
      IDBFactory.prototype.open = function (...args) {
        document.body.toggleAttribute("data-reopened", true);
        return open.apply(this, args);
      };
      dispatchEvent(new Event("storage"));
    });
    const ended = (words: string) =>
      document.body.hasAttribute("data-reopened") || document.body.innerText.includes(words);
    await waitFor("the read to end", ended, en.storageTitle);
    await reader.lacks(en.storageTitle);
    await press("Change: Buy a second ferry");
    await shows("motionHelp");
  }));

test("transactions that the browser loses once the claim is made do not hold up the ballot", () =>
  each(async (reader) => {
    const { run, press, shows, fact } = reader;
    const fingerprint = await review(reader);
    const claims = cluster.urls("issuer").map((url) => `${url}/claim`);
    await run((claims) => {
      const ask = fetch.bind(window);
      const begin = Reflect.get(IDBDatabase.prototype, "transaction");
      const before = new Set<IDBDatabase>();
      let claimed = false;
      window.fetch = async (url, init) => {
        const reply = await ask(url, init);
        claimed ||= claims.some((claim) => (url as string).startsWith(claim));
        return reply;
      };
      IDBDatabase.prototype.transaction = function (...args) {
        const transaction = begin.apply(this, args);
        if (!claimed) before.add(this);
        else if (before.has(this)) {
          document.body.dataset.lost = "yes";
          for (const end of ["complete", "abort"])
            transaction.addEventListener(end, (event) => event.stopImmediatePropagation());
        }
        return transaction;
      };
    }, claims);
    await press(en.cast);
    await shows("savedText");
    assert.equal(await fact("ballotFingerprint"), fingerprint);
    assert.equal(await run(() => document.body.dataset.lost), "yes");
  }));

test("a Cast that waits long behind another transaction is not given up", () =>
  each(async (reader) => {
    const { run, waitFor, press, shows, fact } = reader;
    const fingerprint = await review(reader);
    await run(() => {
      const opening = indexedDB.open("hustings/v1");
      opening.onsuccess = () => {
        const store = opening.result.transaction("wallets", "readwrite").objectStore("wallets");
        const keepReading = () => {
          if (!document.body.hasAttribute("data-released")) store.get("").onsuccess = keepReading;
        };
        store.get("").onsuccess = () => {
          document.body.toggleAttribute("data-holding", true);
          keepReading();
        };
      };
    });
    await waitFor("the hold", () => document.body.hasAttribute("data-holding"));
    await press(en.cast);
    await sleep(8000);
    await reader.lacks(en.storageTitle);
    await run(() => document.body.toggleAttribute("data-released", true));
    await shows("savedText");
    assert.equal(await fact("ballotFingerprint"), fingerprint);
  }));

test("a tab knows its own ballot in a receipt that another tab fetched after an eviction", () =>
  each(async (reader) => {
    const { open, tab, press, fill, shows, fact } = reader;
    const { link } = cluster.member();
    const [first, second] = [newLine(link), newLine(link)];
    first.decide = (url) => (url.endsWith("/ballot") ? "unheard" : "passed");
    const fingerprint = await review(reader, first);
    await press(en.cast);
    const code = await fact("recoveryCode");
    await until("the ballot", () => Promise.resolve(first.log.some(({ fate }) => fate === "unheard")));
    await evict(reader);
    second.decide = (url) => (url.includes("/ballot/") ? "cut" : "passed"); // The recovery code then finds no receipt.
    await open(second.link);
    await press(en.usedUnfinishedTitle);
    await fill("Recovery code", code);
    await press(en.continue, ...STEPS, "Change: Buy a second ferry", "Against", en.backToReview, en.cast);
    await shows("unknownText");
    await tab(0);
    await shows("yourReceipt");
    assert.equal(await fact("ballotFingerprint"), fingerprint);
    await shows("savedText");
  }));

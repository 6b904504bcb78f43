/** A Cast while the member has a second tab open, in all three engines on real nodes. */
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { after, test } from "node:test";
import { en } from "../locale/en.ts";
import { startCluster } from "./cluster.ts";
import { perEngine, startReaders, STEPS, type Reader } from "./reader.ts";

const [cluster, { each, quit }] = await Promise.all([startCluster(), startReaders()]);
after(() => Promise.all([quit(), cluster.stop()]));
await cluster.next();

/** Starts a host that still serves the page while the issuers are down. Its function gives a new member's link there. */
async function startLastingHost() {
  const html = await (await fetch(cluster.url("issuer:1"))).text();
  const host = createServer(({ url }, response) => {
    if (url === "/") response.setHeader("Content-Type", "text/html; charset=utf-8").end(html);
    else response.writeHead(404).end();
  }).listen(0, "127.0.0.1");
  after(() => host.close().closeAllConnections());
  await once(host, "listening");
  const address = `http://127.0.0.1:${(host.address() as AddressInfo).port}`;
  const replica = encodeURIComponent(cluster.url("board:1"));
  return () => `${cluster.member().link.replace(cluster.url("issuer:1"), address)}&b=${replica}`;
}
const lastingLink = await startLastingHost();

/** Opens a member's review in tabs 0 and 1, freezes the second, and returns the first's fingerprint. */
async function twoReviews({ reopen, openFreezable, tab, press, find, fact, setFrozen }: Reader, link: string) {
  await reopen(link);
  await press(...STEPS);
  await find(en.cast);
  await openFreezable(link);
  await press(en.continue, en.toReview);
  await find(en.cast);
  await setFrozen(true);
  await tab(0);
  return fact("ballotFingerprint");
}

const CHANGE = ["Change: Buy a second ferry", "Against", en.backToReview];

test("a tab that showed other marks than were cast says so, and one that showed the same says that", async () => {
  for (const [steps, verdict] of [
    [CHANGE, "otherText"],
    [[], "sameText"],
    [[en.cast], "sameText"],
  ] as const) {
    await each(async (reader) => {
      const { tab, press, shows, setFrozen, fact } = reader;
      const fingerprint = await twoReviews(reader, cluster.member().link);
      await press(en.cast);
      await shows("savedText");
      await tab(1);
      await press(...steps);
      // A second look at the storage makes the page draw the review once more, after the first has found the receipt.
      await reader.run(() => {
        const get = Reflect.get(IDBObjectStore.prototype, "get");
        let left = 50;
        IDBObjectStore.prototype.get = function (key) {
          const read = get.call(this, key);
          if (left-- > 0) read.addEventListener("success", () => dispatchEvent(new Event("storage")));
          return read;
        };
      });
      await setFrozen(false);
      await shows(verdict);
      assert.equal(await fact("ballotFingerprint"), fingerprint);
    });
  }
});

test("in a full outage the first Cast wins, even if its page is closed, and the other tab says so", async () => {
  const visit = perEngine(() => ({ ...cluster.member(), fingerprint: "" }));
  await each(async (reader) => (visit(reader).fingerprint = await twoReviews(reader, visit(reader).link)));
  await cluster.whileDown(["board", "issuer"], () =>
    each(async ({ tab, press, shows, follow }) => {
      await press(en.cast);
      await shows("castingSlow");
      await follow("about:blank");
      await tab(1);
      await press(...CHANGE, en.cast);
      await shows("castingSlow");
    }),
  );
  await each(async (reader) => {
    await reader.shows("yourReceipt");
    assert.equal(await reader.fact("ballotFingerprint"), visit(reader).fingerprint);
    await reader.shows("otherText");
  });
});

test("a Cast whose page is closed is finished by the member's other tabs, however many there are", async () => {
  await each(async (reader) => {
    const { link } = cluster.member();
    await twoReviews(reader, link);
    await reader.open(link);
    await reader.shows("resumed");
    await reader.tab(1);
    await reader.setFrozen(false);
    await reader.tab(0);
  });
  await cluster.whileDown(["issuer"], () =>
    each(async ({ press, shows, follow }) => {
      await press(en.cast);
      await shows("castingSlow");
      await follow("about:blank");
    }),
  );
  await each(({ tab, shows }) => tab(1).then(() => shows("sameText")));
});

test("a page that is left while it reads its storage does not hold up the member's other tab", () =>
  each(async ({ reopen, open, tab, press, run, waitFor, follow, shows, setWait }) => {
    const { link } = cluster.member();
    await reopen(link);
    await press(...STEPS);
    await open(link);
    await press(en.continue, en.toReview);
    await tab(0);
    await run(() => {
      const get = Reflect.get(IDBObjectStore.prototype, "get");
      IDBObjectStore.prototype.get = function (key) {
        const keepReading = () => (get.call(this, key).onsuccess = keepReading);
        if (!document.body.hasAttribute("data-reading")) keepReading();
        document.body.toggleAttribute("data-reading", true);
        return get.call(this, key);
      };
      dispatchEvent(new Event("focus"));
    });
    await waitFor("the read", () => document.body.hasAttribute("data-reading"));
    await follow(`${cluster.url("board:1")}/board`);
    await shows("publicBoard", "h1");
    await tab(1);
    await setWait("none");
    await press(en.cast);
    await shows("savedText");
  }));

test("a page that is left while it writes to its storage does not hold up the member's other tab", () =>
  each(async ({ reopen, open, tab, press, find, run, waitFor, follow, shows, setWait }) => {
    const { link } = cluster.member();
    await reopen(link);
    await press(...STEPS, "Change: Buy a second ferry");
    await find("Against");
    await open(link);
    await press(en.continue, en.toReview);
    // This keeps the storage busy, so the other tab's write is still under way when its page is left.
    await run(() => {
      const opening = indexedDB.open("hustings/v1");
      opening.onsuccess = () => {
        const store = opening.result.transaction("wallets", "readwrite").objectStore("wallets");
        const keepBusy = (): unknown =>
          (store.get("").onsuccess = () => document.body.hasAttribute("data-busy") && keepBusy());
        store.get("").onsuccess = () => document.body.toggleAttribute("data-busy", true) && keepBusy();
      };
    });
    await waitFor("the storage to be busy", () => document.body.hasAttribute("data-busy"));
    await tab(0);
    await press("Against");
    await follow(`${cluster.url("board:1")}/board`);
    await shows("publicBoard", "h1");
    await tab(1);
    await run(() => document.body.toggleAttribute("data-busy", false));
    await open(link);
    await press(en.continue, en.toReview);
    await setWait("none");
    await press(en.cast);
    await shows("yourReceipt");
  }));

/** Has a member vote and leave at once, and returns their ballot's fingerprint. */
async function voteAndLeave({ reopen, press, find, fact, castAndLeave }: Reader, link: string) {
  await reopen(link);
  await press(...STEPS);
  await find(en.cast);
  const fingerprint = await fact("ballotFingerprint");
  await castAndLeave();
  return fingerprint;
}

test("a press of Cast outlasts a page that is left at once", () =>
  each(async (reader) => {
    const { link } = cluster.member();
    const fingerprint = await voteAndLeave(reader, link);
    await reader.reopen(link);
    await reader.shows("yourReceipt");
    assert.equal(await reader.fact("ballotFingerprint"), fingerprint);
  }));

test("a page that is left at once after Cast says on Back that the ballot may not be saved", () =>
  each(async (reader) => {
    await voteAndLeave(reader, cluster.member().link);
    await reader.run(() => dispatchEvent(new PageTransitionEvent("pageshow", { persisted: true })));
    await reader.shows("leftUnconfirmedTitle");
  }));

test("two tabs that both cast, and are reloaded while sending, each say whose marks count", async () => {
  await each((reader) => twoReviews(reader, lastingLink()));
  await cluster.whileDown(["issuer"], () =>
    each(async ({ tab, press, shows, reload }) => {
      await press(en.cast);
      await shows("castingSlow");
      await tab(1);
      await press(...CHANGE, en.cast);
      await shows("castingSlow");
      for (const i of [0, 1]) {
        await tab(i);
        await reload();
        await shows("castingTitle");
      }
      await shows("castingOther");
    }),
  );
  await each(async ({ tab, shows }) => {
    await shows("otherText");
    await tab(0);
    await shows("savedText");
  });
});

test("a page that locks with a Cast unsent says that the ballot may not be saved", async () => {
  const member = perEngine(() => ({ link: lastingLink() }));
  await each((reader) => twoReviews(reader, member(reader).link));
  await cluster.whileDown(["issuer"], () =>
    each(async (reader) => {
      const { tab, press, shows, reopen, open, loseStorage } = reader;
      await press(en.cast);
      await shows("castingSlow");
      await tab(1);
      await press(en.leave);
      await shows("leftUnconfirmedTitle");
      await tab(0);
      await shows("leftUnconfirmedTitle");

      await reopen(member(reader).link);
      await shows("castingTitle");
      await reader.putClockBack();
      await reader.reload();
      await shows("leftUnconfirmedTitle");

      await reopen(member(reader).link);
      await shows("castingSlow");
      await loseStorage();
      await open(lastingLink());
      await shows("startTitle");
      await press(en.leave);
      await shows("leftUncastTitle");
      await tab(0);
      await reader.waitFor(
        "the recovery code to go",
        (words) => !document.body.innerText.includes(words),
        en.recoveryTitle,
      );
      await shows("castingTitle");
    }),
  );
  // Another member's lock has not stopped the cast.
  await each(({ shows }) => shows("leftVotedText"));
});

test("a Cast whose storage is evicted during an outage still ends in its receipt", async () => {
  const visit = perEngine(() => ({ fingerprint: "" }));
  await each(async (reader) => (visit(reader).fingerprint = await twoReviews(reader, cluster.member().link)));
  await cluster.whileDown(["issuer"], () =>
    each(async ({ press, shows, loseStorage }) => {
      await press(en.cast);
      await shows("castingSlow");
      await loseStorage();
    }),
  );
  await each(async (reader) => {
    await reader.shows("savedText");
    assert.equal(await reader.fact("ballotFingerprint"), visit(reader).fingerprint);
  });
});

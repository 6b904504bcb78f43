/** Smaller things that either page must get right, in all three engines on real nodes. */
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { checkRecord } from "../checker/check.ts";
import { folderSource } from "../checker/folder.ts";
import { recordVectors, writeFolder } from "../checker/testing.ts";
import { en } from "../locale/board/texts.ts";
import { utf8 } from "../protocol/bytes.ts";
import { at } from "../protocol/lists.ts";
import { loadElection } from "../protocol/manifest.ts";
import { FIRST_CONTEST } from "./browser.ts";
import { startCluster } from "./cluster.ts";
import { until } from "./engines.ts";
import { startReaders } from "./reader.ts";

const [cluster, { each, quit }] = await Promise.all([startCluster("-photos"), startReaders()]);
after(() => Promise.all([quit(), cluster.stop()]));
await cluster.next();
const election = loadElection(utf8(await (await fetch(`${cluster.url("board:1")}/manifest`)).text()));
const boardPage = `${cluster.url("board:2")}/board#e=${cluster.election}`;

test("a phone whose clock is fast is not told that the poll is closing", () =>
  each(async ({ openAfter, press, says, lacks }) => {
    await openAfter(cluster.member().link, () => {
      const { Date } = window;
      const now = Date.now.bind(Date);
      Date.now = () => now() + (3 * 24 + 5) * 3600_000;
    });
    await press(en.start);
    await says(FIRST_CONTEST, "h1");
    await lacks(en.closingTitle);
  }));

test("a phone whose clock is slow is warned of the close", () =>
  each(async ({ openAfter, says }) => {
    // The host's answers say that there are twenty minutes left.
    const change = (time: number) => {
      const get = Reflect.get(Headers.prototype, "get");
      Headers.prototype.get = function (name) {
        return name === "Date" ? new Date(time).toUTCString() : get.call(this, name);
      };
    };
    await openAfter(cluster.member().link, change, 1000 * (election.manifest.closes - 20 * 60));
    await says("Voting closes in");
  }));

test("a photograph that keeps failing holds back no other, and is shown once it comes", () =>
  each(async ({ openAfter, press, run, waitFor }) => {
    const photos = (at(election.manifest.contests, 1).candidates ?? []).map(({ photo = "" }) => photo);
    const change = (hash: string) => {
      const ask = fetch.bind(window);
      const fails = (url: string) => url.includes(hash) && !document.body.hasAttribute("data-mended");
      Object.assign(window, {
        fetch: (url: string, init: object) => (fails(url) ? Promise.reject(new TypeError()) : ask(url, init)),
      });
    };
    await openAfter(cluster.member().link, change, at(photos, 0));
    await press(en.start, en.next);
    const shown = (count: number) =>
      waitFor(`${count} photographs`, (count) => document.querySelectorAll(".photo img").length === count, count);
    await shown(photos.length - 1);
    await run(() => document.body.toggleAttribute("data-mended", true) && dispatchEvent(new Event("online")));
    await shown(photos.length);
  }));

test("Back and a reload keep the place in a list whose statements were open", () =>
  each(async (reader) => {
    const { press, run, waitFor } = reader;
    await reader.reopen(cluster.member().link);
    await press(en.start);
    for (const comeBack of [reader.reload, () => press(en.next, en.back)]) {
      await reader.says(FIRST_CONTEST, "h1");
      const before = await run(() => {
        for (const statement of document.querySelectorAll<HTMLDetailsElement>(".option details")) statement.open = true;
        return sessionStorage.getItem("hustings/v1/visit");
      });
      await run(() => document.querySelectorAll(".option")[10]?.scrollIntoView());
      const top = await run(() => document.querySelectorAll(".option")[10]?.getBoundingClientRect().top ?? NaN);
      await waitFor("the page to note it", (before) => sessionStorage.getItem("hustings/v1/visit") !== before, before);
      await comeBack();
      await waitFor(
        "the place",
        (top) => Math.abs((document.querySelectorAll(".option")[10]?.getBoundingClientRect().top ?? NaN) - top) < 20,
        top,
      );
    }
  }));

test("one replica that drips its answers does not freeze the board page", () =>
  each(async ({ openAfter, run, says, shows }) => {
    const change = (liar: string) => {
      const ask = fetch.bind(window);
      function drip() {
        const pull = (stream: ReadableStreamDefaultController) =>
          new Promise((resolve) => setTimeout(resolve, 1000)).then(() => stream.enqueue(new Uint8Array([32])));
        return Promise.resolve(new Response(new ReadableStream({ pull })));
      }
      const rest = (url: string, init: object) =>
        document.body.hasAttribute("data-cut") ? Promise.reject(new TypeError()) : ask(url, init);
      Object.assign(window, {
        fetch: (url: string, init: object) => (url.startsWith(`${liar}/`) ? drip() : rest(url, init)),
      });
    };
    await openAfter(boardPage, change, cluster.url("board:5"));
    await says("show the same signed record: 4 of 5");
    await run(() => document.body.toggleAttribute("data-cut", true));
    await shows("boardStale");
  }));

test("the board page waits for the mixer that is down, and for no other", async () => {
  for (const ferry of ["for", "against"]) await cluster.vote(cluster.member().codes, `ferry=${ferry}`);
  await each(({ reopen }) => reopen(boardPage));
  const awaited = (party: string, what: string) =>
    until(`${party} to owe its ${what}`, async () => {
      const status = (await cluster.status()) as { waiting_for: { party: string; what?: string }[] | null };
      return status.waiting_for?.some((owed) => owed.party === party && owed.what?.includes(what));
    });
  const entries = async (kind: string) =>
    ((await (await fetch(`${cluster.url("board:1")}/entries?kind=${kind}`)).json()) as unknown[]).length;
  await cluster.kill("mixer:2");
  await cluster.next(async () => {
    // The first mixer dies after its shuffle, so the second decrypts alone.
    await awaited("mixer:2", "shuffle");
    await cluster.kill("mixer:1");
    await cluster.restart("mixer:2");
    await until("the first decryption", async () => (await entries("decryption")) === 1);
    await awaited("mixer:1", "decryption");
    await each(async ({ reopen, says, shows }) => {
      await reopen(boardPage);
      await shows("mixerUnreachable");
      await says("Waiting for: mixer:1");
    });
    await cluster.restart("mixer:1");
  });
});

test("the board page's check says when the list between two partners of version 3 is missing or false", async (t) => {
  for (const [name, verdict] of [
    ["the middle list is missing", /is missing\.$/m],
    ["two partners agree on a false middle list", /is false\.$/m],
  ] as const) {
    // No node makes such a record now, so the page's worker gives the checker's report on one that the third release made.
    const { files } = recordVectors("v3/checker").cases.find((each) => each.name === name) ?? assert.fail(name);
    const report = JSON.stringify(await checkRecord([folderSource(writeFolder(t, files))]));
    await each(async ({ reopen, run, waitFor, shows, texts, lacks }) => {
      await reopen(boardPage);
      await run((report) => {
        Worker.prototype.postMessage = function ({ check }: { check?: object }) {
          if (check)
            this.dispatchEvent(new MessageEvent("message", { data: { report: JSON.parse(report) as unknown } }));
        };
      }, report);
      // The panels above the button are still arriving, and would move it from under a pointer.
      await waitFor(
        "the button",
        (name) => {
          const button = [...document.querySelectorAll("button")].find((each) => each.textContent === name);
          button?.click();
          return !!button;
        },
        en.verifyHere,
      );
      await shows("verifyPaired");
      await run(() => document.querySelectorAll<HTMLElement>(".notice.warn summary").forEach((each) => each.click()));
      assert.match((await texts(".notice.warn")).join("\n"), verdict);
      await lacks("every check passes");
    });
  }
});

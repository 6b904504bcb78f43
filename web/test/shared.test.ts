/** What the next person at a shared browser gets from the links in its history. */
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { en } from "../locale/en.ts";
import { at } from "../protocol/lists.ts";
import { startReaders, STEPS, type Reader } from "./reader.ts";
import { startVenue } from "./venue.ts";

const [{ cluster }, { each, quit }] = await Promise.all([startVenue(["-grace", "30"]), startReaders()]);
after(quit);
await cluster.next();

async function mark(reader: Reader, start: string): Promise<string> {
  const { link } = cluster.member();
  await reader.reopen(link);
  await reader.press(start, ...STEPS.slice(1));
  return link;
}

async function findsNoMarks(reader: Reader, link: string) {
  await reader.reopen(link);
  await reader.shows("startTitle");
  await reader.lacks(en.resumed);
}

test("a link from the history opens no marks after the member has locked the page", () =>
  each(async (reader) => {
    for (const start of [en.start, en.startOwn]) {
      const link = await mark(reader, start);
      await reader.press(en.leave);
      await reader.shows("leftUncastTitle");
      await findsNoMarks(reader, link);
    }
  }));

test("on a shared device, marks outlast a reload and not the tab", () =>
  each(async (reader) => {
    const link = await mark(reader, en.start);
    await reader.reload();
    await reader.says("Saltmarsh Pilots");
    await findsNoMarks(reader, link);
  }));

test("on a member's own device, marks outlast the tab", () =>
  each(async (reader) => {
    await reader.reopen(await mark(reader, en.startOwn));
    await reader.shows("resumed");
  }));

test("a link opens no marks that were made with typed codes, before it or after it", () =>
  each(async (reader) => {
    for (const linkFirst of [true, false]) {
      const { link, codes } = cluster.member();
      const openLink = () => reader.reopen(link).then(() => reader.shows("startTitle"));
      if (linkFirst) await openLink();
      await reader.reopen(cluster.page);
      await reader.typeCodes(codes);
      await reader.press(...STEPS.slice(0, 3));
      if (!linkFirst) await openLink().then(() => reader.press(en.leave));
      await findsNoMarks(reader, link);
    }
  }));

test("a link from the history finishes a Cast, and asks for the PIN before it shows the check code", () =>
  each(async (reader) => {
    const link = await mark(reader, en.start);
    await reader.find(en.cast);
    await reader.castAndLeave();
    await reader.reopen(link);
    await reader.shows("yourReceipt");
    await reader.press(en.checkCodeShow);
    await reader.shows("pinAsk");
  }));

test("a page without Web Locks, as over plain HTTP, still votes", () =>
  each(async (reader) => {
    await reader.openAfter(cluster.member().link, () => void Object.defineProperty(navigator, "locks", {}));
    await reader.setWait("none");
    await reader.press(...STEPS, en.cast);
    await reader.checkCode();
  }));

test("the next member of a household does not land in the last one's visit", () =>
  each(async (reader) => {
    const [ann, bob] = [cluster.member(), cluster.member()];
    async function annStarts() {
      await reader.typeCodes(ann.codes);
      await reader.shows("startTitle");
    }
    await reader.reopen(cluster.page);
    await annStarts();
    await reader.press(en.startOwn);
    await reader.reload(); // This is what Chromium makes of an address that Bob types again.
    await reader.says(`…${at(ann.codes, 0).slice(-4)}`);
    await reader.press(en.whoseOther);
    await reader.shows("welcomeTitle");

    await reader.reopen(cluster.page);
    await annStarts();
    await reader.follow(`${cluster.page}&c=${at(bob.codes, 0)}`);
    await reader.shows("welcomeMoreTitle");
    await reader.putClockBack();
    await reader.reload();
    await reader.shows("welcomeTitle");
  }));

test("two members of a household can each call the device their own", () =>
  each(async (reader) => {
    const first = await mark(reader, en.startOwn);
    await mark(reader, en.startOwn);
    await reader.reopen(first);
    await reader.shows("resumed");
    const isOwn = await reader.run(() => document.querySelector<HTMLInputElement>("label.confirm input")?.checked);
    assert.equal(isOwn, true, "the first one's marks would go with this tab");
  }));

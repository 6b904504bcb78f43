import assert from "node:assert/strict";
import { test } from "node:test";
import { readChallenge } from "../client/challenge.ts";
import { en } from "../locale/en.ts";
import { fromHex, hex } from "../protocol/bytes.ts";
import { generate } from "../protocol/lists.ts";
import { device, fact, heading, mark, markFromFirst, shows, start } from "./browser.ts";
import { startVenue } from "./venue.ts";

const { cluster, browser } = await startVenue();
await cluster.next();

test("10,000 ballots from the shipped page share no randomness", async () => {
  const DEVICES = 5;
  async function challenges(count: number): Promise<string[]> {
    const context = await device(browser);
    const page = await context.open(cluster.member().link);
    await mark(page);
    await shows(page, "cast");
    const files = await page.evaluate(
      async ({ count, labels }) => {
        document.body.hidden = true; // This spares the browser 20,000 layouts.
        history.pushState = () => undefined; // The browser limits how fast a page may add to its history.
        const files: string[] = [];
        while (files.length < count) {
          for (const label of labels) {
            [...document.querySelectorAll("button")].find((button) => button.textContent === label)?.click();
            await new Promise<void>(queueMicrotask);
            const file = document.querySelector("pre")?.textContent;
            if (file) files.push(file);
          }
        }
        return files;
      },
      { count, labels: [en.challengeDo, en.backToReview] },
    );
    await context.close();
    return files;
  }
  const files = (await Promise.all(generate(DEVICES, () => challenges(10_000 / DEVICES)))).flat();
  const opened = files.map((file) => {
    const body = readChallenge({ id: fromHex(cluster.election), classes: [] }, file) ?? assert.fail(file);
    return { ciphertext: hex(body.subarray(1, -32)), randomness: hex(body.subarray(-32)) };
  });
  assert.equal(new Set(opened.map(({ randomness }) => randomness)).size, 10_000);
  assert.equal(new Set(opened.map(({ ciphertext }) => ciphertext.slice(0, 64))).size, 10_000);
  // Each bit below the group's order is a fair coin. The bounds are ten standard deviations out.
  const scalars = opened.map(({ randomness }) => Buffer.from(randomness, "hex"));
  for (let bit = 0; bit < 252; bit++) {
    const ones = scalars.filter((scalar) => (scalar.readUInt8(bit >> 3) >> (bit % 8)) & 1).length;
    assert.ok(ones > 4500 && ones < 5500, `bit ${bit} is set in ${ones}`);
  }
});

test("the order of candidates and the encryption owe nothing to the voting codes", async () => {
  const { link } = cluster.member();
  async function visit() {
    const context = await device(browser);
    const page = await context.open(link);
    await start(page);
    const order = await page.locator(".pick").allInnerTexts();
    await markFromFirst(page);
    const fingerprint = await fact(page, "ballotFingerprint");
    await context.close();
    return { order, fingerprint };
  }
  const [one, other] = [await visit(), await visit()];
  assert.notDeepEqual(one.order, other.order);
  assert.notEqual(one.fingerprint, other.fingerprint);
});

test("without secure randomness the page stops, and sends nothing", async () => {
  for (const broken of ["undefined", "(bytes) => bytes"]) {
    const context = await device(browser);
    const requests: string[] = [];
    context.on("request", (request) => requests.push(request.resourceType()));
    await context.addInitScript(`Crypto.prototype.getRandomValues = ${broken}`);
    await heading(await context.open(cluster.member().link), en.randomTitle);
    assert.deepEqual(requests, ["document"]);
    await context.close();
  }
});

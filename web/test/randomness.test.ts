import assert from "node:assert/strict";
import { test } from "node:test";
import { parseCheckCode } from "../client/check.ts";
import { en } from "../locale/en.ts";
import { fromHex } from "../protocol/bytes.ts";
import { readSpelling } from "../protocol/code.ts";
import { cast, checkCodeOf, device, fact, heading, mark, markFromFirst, reserve, shows, start } from "./browser.ts";
import { startVenue } from "./venue.ts";

const { cluster, browser } = await startVenue();
await cluster.next();

// Whoever could work the seed out from the letters, the recovery code or the record would read the vote.
test("the shipped page draws each seed straight from secure randomness", async () => {
  const context = await device(browser);
  await context.addInitScript(() => {
    const draw = crypto.getRandomValues.bind(crypto);
    const draws: string[] = [];
    function getRandomValues(bytes: Uint8Array<ArrayBuffer>) {
      draws.push(draw(bytes).join());
      return bytes;
    }
    Object.assign(crypto, { getRandomValues, draws });
  });
  const page = await context.open(cluster.member().link);
  await mark(page);
  const secret = readSpelling(await reserve(page)).subarray(0, 18);
  await shows(page, "claimed");
  await cast(page);
  const { seed } = parseCheckCode({ id: fromHex(cluster.election) }, await checkCodeOf(page));
  assert.ok((await page.evaluate<string[]>("crypto.draws")).includes(seed.join()));
  assert.notDeepEqual(seed, secret);
  await context.close();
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

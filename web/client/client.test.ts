import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { sha256 } from "@noble/hashes/sha2.js";
import { fromHex, hex, utf8 } from "../protocol/bytes.ts";
import { SpellingError } from "../protocol/code.ts";
import { at } from "../protocol/lists.ts";
import { suites } from "../protocol/suite.ts";
import { readVectors } from "../protocol/testing.ts";
import { fingerprint } from "./encryption.ts";
import { readByHash } from "./files.ts";
import { publicFragment, readLink, readUrl } from "./link.ts";
import { call, earlierReceipt, first, gather, NoAnswer, persist, Proven, Refusal, sleep } from "./nodes.ts";
import { derive, parseRecoveryCode, recoveryCode } from "./secret.ts";
import { BALLOT_HEDGE_MS, SECOND_BALLOT_HEDGE_MS } from "./timings.ts";

const { signal } = new AbortController();

test("the voter's vectors", () => {
  type Field = "election" | "secret" | "recovery_code" | "credential_secret" | "blinded" | "ciphertext" | "fingerprint";
  const vector = readVectors("voter") as Record<Field, string> & { bad_recovery_codes: string[] };
  const election = { id: fromHex(vector.election), suite: suites.production };
  const { key, blinding } = derive(election, fromHex(vector.secret));
  assert.equal(hex(election.suite.group.scalars.encode(key)), vector.credential_secret);
  assert.equal(hex(blinding.blinded), vector.blinded);
  assert.equal(recoveryCode(election, fromHex(vector.secret)), vector.recovery_code);
  assert.equal(hex(parseRecoveryCode(election, vector.recovery_code)), vector.secret);
  assert.equal(fingerprint(fromHex(vector.ciphertext)), vector.fingerprint);
  for (const bad of vector.bad_recovery_codes) assert.throws(() => parseRecoveryCode(election, bad), SpellingError);
});

test("a link's codes never return to the address bar, and a board is a web address", () => {
  const link = readLink("https://vote.example.org/#e=AB&c=ONE&b=https%3A%2F%2Fboard.example.org&c=TWO");
  assert.deepEqual(link.codes, ["ONE", "TWO"]);
  assert.deepEqual(readLink(publicFragment(link)), { ...link, codes: [] });
  assert.equal(readUrl(" board.example.org/2027/ "), "https://board.example.org/2027");
  for (const bad of ["", "javascript://x", "file:///etc", "https://"]) assert.equal(readUrl(bad), undefined);
});

/** Makes a question of nodes that each answer, throw, or are silent. */
function nodes(belief: number, ...replies: (string | Error)[]) {
  const ask = (url: string) => {
    const reply = replies[Number(url)];
    if (reply === "silent") return new Promise<never>(() => undefined);
    return reply instanceof Error ? Promise.reject(reply) : Promise.resolve(reply);
  };
  return { urls: new Map(replies.map((_, i) => [i, String(i)])), ask, belief };
}

test("a refusal is believed only with proof, or from enough nodes", async () => {
  const [late, forged] = [new Refusal("too-late"), new Refusal("forged")];
  for (let turn = 0; turn < 20; turn++) {
    assert.equal(await first(nodes(2, late, forged, "receipt"), signal), "receipt");
    await assert.rejects(first(nodes(2, late, forged, new TypeError()), signal), NoAnswer);
    await assert.rejects(first(nodes(2, late, forged, late), signal), { reason: "too-late" });
    await assert.rejects(first(nodes(2, late, forged, new Proven()), signal), Proven);
  }
});

test("servers that know no such path have not refused an entry", async () => {
  const ask = () => Promise.reject(new Refusal("not-found")).catch(earlierReceipt);
  await assert.rejects(first({ ...nodes(3, "", "", ""), ask }, signal), NoAnswer);
});

test("a silent node is passed over, and an answer is kept for the next round", async () => {
  const answers = new Map<number, string | undefined>();
  await assert.rejects(gather(nodes(3, "a", new TypeError(), new TypeError()), answers, 3, signal), NoAnswer);
  await gather(nodes(3, "again", "silent", "silent", "d", "e"), answers, 3, signal);
  assert.deepEqual([...answers.values()].sort(), ["a", "d", "e"]);
});

test("silence and failure are met with longer and longer waits", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  const life = new AbortController();
  let now = 0;
  const [hedges, rounds]: [number[], number[]] = [[], []];
  const silent = {
    ...nodes(1, "", "", "", "", ""),
    ask: () => (hedges.push(now), new Promise<never>(() => undefined)),
  };
  const asking = Promise.allSettled([
    first(silent, life.signal),
    persist(() => (rounds.push(now), Promise.reject(new NoAnswer())), life.signal),
  ]);
  while (now < 600_000) {
    await new Promise(setImmediate);
    now += 100;
    t.mock.timers.tick(100);
  }
  life.abort();
  await asking;
  assert.deepEqual(hedges, [0, 1000, 3000, 7000, 15_000]);
  assert.ok(rounds.length >= 15);
  for (const [i, time] of rounds.slice(1).entries()) {
    // The test's clock moves in steps, so each round is up to one step late.
    const before = rounds[i] ?? 0;
    const limit = (waited: number) => Math.min(Math.max(waited, 1000), 60_000);
    assert.ok(time - before >= limit(before - 100 * i) / 2 && time - before <= limit(before) + 100, rounds.join());
  }
});

/** Runs a wait for ten minutes on a clock of the test's own. */
async function forTenMinutes(t: TestContext, wait: (signal: AbortSignal) => Promise<unknown>) {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  const life = new AbortController();
  const waiting = assert.rejects(wait(life.signal));
  while (Date.now() < 600_000) {
    await new Promise(setImmediate);
    t.mock.timers.tick(100);
  }
  life.abort();
  await waiting;
}

/** Makes a question of nodes that are busy, or `silent` until the request times out. It notes when each is asked. */
function failing(...names: string[]) {
  const asked = names.map((): number[] => []);
  async function ask(url: string, signal: AbortSignal): Promise<never> {
    at(asked, names.indexOf(url)).push(Date.now());
    if (url.startsWith("silent")) await sleep(12_000, signal);
    throw new NoAnswer();
  }
  return { urls: new Map(names.entries()), ask, belief: Infinity, asked };
}

test("a silent node does not make the page ask the busy ones more often than the schedule allows", async (t) => {
  const question = failing("silent", "busy");
  await forTenMinutes(t, (signal) => persist((signal) => first(question, signal), signal));
  const late = at(question.asked, 1).filter((time) => time > 150_000);
  // The busy node's turn may come one hedge into a round.
  const gaps = late.slice(1).map((time, i) => time - at(late, i));
  assert.ok(gaps.length > 5 && gaps.every((gap) => gap >= 28_000 && gap <= 62_000), gaps.join());
});

test("a ballot goes to a second node only after 2 s, and still to a third after 3 s", async (t) => {
  const question = failing("silent a", "silent b", "silent c");
  const waits = { hedgeMs: BALLOT_HEDGE_MS, secondHedgeMs: SECOND_BALLOT_HEDGE_MS };
  await forTenMinutes(t, (signal) => first({ ...question, ...waits }, signal));
  assert.deepEqual(question.asked.map(([time]) => time).sort(), [0, 2000, 3000]);
});

test("a question ends when every node has failed, though silent ones have been asked again", async (t) => {
  const question = failing("silent 1", "silent 2", "silent 3", "busy 1");
  let ended = Infinity;
  await forTenMinutes(t, (signal) => first(question, signal).finally(() => (ended = Date.now())));
  const lastFailure = Math.max(...question.asked.map((times) => at(times, 0))) + 12_000;
  assert.ok(ended <= lastFailure + 15_000, `it ended after ${ended} ms`);
});

test("a node's answer may not be too long, or send the voter elsewhere", async (t) => {
  const server = createServer((request, response) => {
    if (request.url === "/moved") response.writeHead(307, { Location: "/" });
    response.end("12345");
  }).listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  assert.equal((await call(url, 5, signal)).length, 5);
  await assert.rejects(call(url, 4, signal), NoAnswer);
  await assert.rejects(call(`${url}/moved`, 5, signal), TypeError);
});

test("a file whose bytes lack its hash counts as no file", async (t) => {
  const server = createServer((_, response) => response.end("file")).listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  const folder = `http://127.0.0.1:${(server.address() as AddressInfo).port}/`;
  assert.deepEqual(await readByHash(folder, hex(sha256(utf8("file"))), 99, signal), utf8("file"));
  await assert.rejects(readByHash(folder, hex(sha256(utf8("other"))), 99, signal), Refusal);
});

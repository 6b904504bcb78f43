/** A stamp that a front has given reaches its member. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { ed25519 } from "@noble/curves/ed25519.js";
import { hex, join, uint, utf8 } from "../protocol/bytes.ts";
import { loadElection } from "../protocol/manifest.ts";
import { readVectors, type LogVectors } from "../protocol/testing.ts";
import type { Board } from "./board.ts";
import { obtainStamp } from "./doors.ts";
import { sleep } from "./nodes.ts";
import type { Poll } from "./poll.ts";
import { demote } from "./route.ts";

const loaded = loadElection(utf8((readVectors("v7/closing") as LogVectors).manifest));
const { secretKey, publicKey } = ed25519.keygen();
const issuer = loaded.cards.issuer.map((card) => ({ ...card, signing_key: hex(publicKey) }));
const election = { ...loaded, cards: { ...loaded.cards, issuer } };
const codes = election.cards.registrar.map((_, registrar) => ({
  slot: 1,
  registrar,
  version: 0,
  class: 0,
  secret: 7n,
}));
const deadline = election.manifest.closes;

function stampFor(arrival: Uint8Array): Uint8Array {
  const signed = join([arrival, uint(1, 0), uint(6, deadline)]);
  return join([signed.subarray(4), ed25519.sign(join([utf8("hustings/v1/stamp\0"), election.id, signed]), secretKey)]);
}

/** Its fronts are asked in the given order. */
function boardOf(urls: string[]): Board {
  urls.forEach(demote);
  return { election, nodes: () => ({ urls: new Map(urls.entries()), belief: 3 }) } as unknown as Board;
}

test("two fronts cannot call a member late, and a latecomer troubles only three", async (t) => {
  const urls = ["a", "b", "c", "d", "e"].map((name) => `https://${name}.example`);
  for (const refusing of [2, 5]) {
    let asked = 0;
    t.mock.method(globalThis, "fetch", (_url: string, { body }: { body: Uint8Array }) =>
      Promise.resolve(
        asked++ < refusing
          ? Response.json({ code: "too-late" }, { status: 403 })
          : new Response(stampFor(body).slice()),
      ),
    );
    const poll = { phase: "open", stopped: false, deadline } as Poll;
    const source = { known: () => poll, ask: () => Promise.resolve({ ...poll, stopped: true }) };
    const stamp = await obtainStamp(boardOf(urls), codes, source, new AbortController().signal);
    assert.deepEqual([!!stamp, asked], [refusing === 2, 3]);
  }
});

test("a stamp that comes after the page has read the stop is kept", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const urls = ["https://recovering.example", "https://silent.example"];
  let tries = 0;
  // The first front refuses once, and then answers slowly. Meanwhile the second fails, which ends the round.
  t.mock.method(
    globalThis,
    "fetch",
    async (url: string, { body, signal }: { body: Uint8Array; signal: AbortSignal }) => {
      const recovering = url.includes("recovering");
      if (recovering && tries++ === 0) return new Response(null, { status: 503 });
      await sleep(recovering ? 10_000 : 3000, signal);
      return recovering ? new Response(stampFor(body).slice()) : new Response(null, { status: 503 });
    },
  );
  let poll = { phase: "open", stopped: false, deadline } as Poll;
  const source = { known: () => poll, ask: () => Promise.resolve((poll = { ...poll, stopped: true })) };
  const stamp = obtainStamp(boardOf(urls), codes, source, new AbortController().signal);
  for (let ticks = 0; ticks < 80; ticks++) {
    await settle();
    t.mock.timers.tick(250);
  }
  assert.ok(poll.stopped);
  assert.equal((await stamp)?.time, deadline);
});

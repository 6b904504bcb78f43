/** A claim that has to be sent again, as in a poll that was extended after a last call. */
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import { test } from "node:test";
import { utf8 } from "../protocol/bytes.ts";
import { parseEntry, type Entry, type Kind } from "../protocol/entry.ts";
import { jointKeys } from "../protocol/keys.ts";
import { loadElection } from "../protocol/manifest.ts";
import { bytes64, readVectors, type LogVectors } from "../protocol/testing.ts";
import { Board } from "./board.ts";
import { obtainSignature } from "./claiming.ts";
import { NoAnswer } from "./nodes.ts";
import { PollReader } from "./poll.ts";
import { derive, newSecret } from "./secret.ts";

const { manifest, steps } = readVectors("v4/log") as LogVectors;
const election = loadElection(utf8(manifest));
const log = steps.filter(({ refusal }) => !refusal).map(({ entry }) => bytes64(entry));
const ofKinds = (entries: Uint8Array[], kinds: readonly Kind[]) =>
  entries.filter((entry) => kinds.includes(parseEntry(election, entry).kind));
const codes = election.cards.registrar.map((_, registrar) => ({
  registrar,
  class: 0,
  slot: 1,
  version: 0,
  secret: 7n,
}));

test(
  "a claim is signed again for each reopening, and an earlier last call does not prove it late",
  { timeout: 60_000 },
  async (t) => {
    const timetable = ofKinds(log, ["last-call", "extend"]);
    const [first, second] = [election.manifest.closes + 60, election.manifest.closes + 120];
    const deadlines = new Set<number>();
    let [shown, unproved] = [2, 0];
    const server = createServer((request, response) => {
      void buffer(request).then((body) => {
        const { deadline } = parseEntry(election, body) as Entry<"claim">;
        // Until the claim is signed for the last reopening, the member reaches one issuer alone.
        if (deadline !== second && !request.url?.startsWith("/0/")) return void response.destroy();
        deadlines.add(deadline);
        if (deadline === first) shown = Math.max(shown, 4);
        response.writeHead(403).end(JSON.stringify({ code: deadline === second ? "too-late" : "out-of-order" }));
      });
    }).listen(0, "127.0.0.1");
    t.after(() => server.close().closeAllConnections());
    await once(server, "listening");
    const root = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
    const board = Object.assign(Object.create(Board.prototype) as Board, {
      election,
      urls: () => new Map(election.cards.issuer.map((_, i) => [i, `${root}/${i}`])),
      get: () => Promise.resolve(),
      keys: () => Promise.resolve(jointKeys(election, 0, ofKinds(log, ["confirm", "mixer-key"]))),
      read: () => Promise.resolve(timetable.slice(0, shown).map((entry, index) => ({ index, entry }))),
      receipts: (page: unknown) => page,
      entries<T>(kinds: readonly Kind[], read: (entries: Uint8Array[]) => T) {
        try {
          return Promise.resolve(read(ofKinds(timetable.slice(0, shown), kinds)));
        } catch {
          [shown, unproved] = [timetable.length, unproved + 1]; // Only now does the third last call come.
          return Promise.reject(new NoAnswer());
        }
      },
    });
    const { blinding } = derive(election, newSecret());
    const reader = new PollReader(board);
    const source = {
      now: () => reader.known().terms,
      renew: reader.catchUp.bind(reader),
      ask: reader.read.bind(reader),
    };
    await assert.rejects(obtainSignature(board, codes, blinding, source, t.signal), { reason: "too-late" });
    assert.deepEqual([[...deadlines], unproved], [[0, first, second], 1]);
  },
);

test("a claim that was turned away says how long it has waited", async (t) => {
  let now = 5000;
  t.mock.method(performance, "now", () => now);
  const paths: unknown[] = [];
  const server = createServer((request, response) => {
    now = 35_000;
    if (paths.push(request.url) === 1) response.writeHead(503).end();
    else response.writeHead(403).end(JSON.stringify({ code: "forged" }));
  }).listen(0, "127.0.0.1");
  t.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const root = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const board = Object.assign(Object.create(Board.prototype) as Board, {
    election,
    urls: () => new Map(election.cards.issuer.map((_, i) => [i, root])),
    keys: () => Promise.resolve(jointKeys(election, 0, ofKinds(log, ["confirm", "mixer-key"]))),
  });
  const reader = new PollReader(board);
  const source = { now: () => reader.known().terms, renew: reader.catchUp.bind(reader), ask: reader.read.bind(reader) };
  const { blinding } = derive(election, newSecret());
  await assert.rejects(obtainSignature(board, codes, blinding, source, t.signal), { reason: "forged" });
  assert.deepEqual(paths.slice(0, 2), ["/claim", "/claim?waited=30000"]);
});

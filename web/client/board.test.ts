import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { ed25519 } from "@noble/curves/ed25519.js";
import { hex, utf8 } from "../protocol/bytes.ts";
import { loadElection, partyName } from "../protocol/manifest.ts";
import { readVectors } from "../protocol/testing.ts";
import { Board } from "./board.ts";
import { NoAnswer } from "./nodes.ts";
import { LEAST_HEDGE_MS } from "./timings.ts";

/** Gives a vector's manifest new keys, with which its nodes can sign any address. */
function rekey(vector: string) {
  let { manifest } = readVectors(vector) as { manifest: string };
  const { cards } = loadElection(utf8(manifest));
  const parties = (["board", "issuer", "intake"] as const).flatMap((role) =>
    cards[role].map(({ signing_key }, index) => {
      const { secretKey, publicKey } = ed25519.keygen();
      manifest = manifest.replace(signing_key, hex(publicKey));
      return { role, name: partyName(role, index), secretKey };
    }),
  );
  return { manifest, parties };
}

function signAddress(role: string, url: string, secretKey: Uint8Array): string {
  return hex(ed25519.sign(utf8(`hustings/v2/address\0${role}\0${url}`), secretKey));
}

test("a page follows the intake nodes to addresses that they have signed, and moves no other node", async (t) => {
  const { manifest, parties } = rekey("v3/every-field");
  const places = [
    ["old", "old"],
    ["forged", "old"],
    ["new", "new"],
  ];
  const server = createServer((request, response) => {
    if (request.url === "/manifest") return void response.end(manifest);
    const [place = "", signed = ""] = (places.length > 1 ? places.shift() : places[0]) ?? [];
    const nodes = parties.map(({ role, name, secretKey }) => {
      const at = (where: string) => (role === "board" ? url : `${url}/${where}`);
      const signature = signAddress(role, at(signed), secretKey);
      return [name, { public: at(place), signature }] as const;
    });
    response.end(JSON.stringify({ nodes: Object.fromEntries(nodes) }));
  }).listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;

  const { signal } = new AbortController();
  const board = await Board.find([url], new Uint8Array(), signal);
  const tried = new Set<string | undefined>();
  const attempt = (urls: Map<number, string>) =>
    tried.add(urls.get(0)).has(`${url}/new`) ? Promise.resolve() : Promise.reject(new NoAnswer());
  await board.persist("intake", attempt, signal);
  assert.deepEqual([...tried], [`${url}/old`, `${url}/new`]);
  assert.equal(board.urls("issuer").get(0), `${url}/old`);
});

// A lost site answers nothing. A member whose files came quickly must not spend a whole second on it.
test("a page from a content network soon passes a silent front", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  t.mock.method(performance, "now", () => Date.now());
  const { manifest, parties } = rekey("v5/member-limit");
  const nodes = parties.map(({ role, name, secretKey }, index) => {
    const url = role === "intake" ? "https://intake0.example" : `https://host${index}.example`;
    return [name, { public: url, signature: signAddress(role, url, secretKey) }] as const;
  });
  let starts = 0;
  t.mock.method(globalThis, "fetch", (url: string) => {
    if (url.endsWith("/manifest")) return Promise.resolve(new Response(manifest));
    if (url.endsWith("/network")) return Promise.resolve(Response.json({ nodes: Object.fromEntries(nodes) }));
    starts++;
    return new Promise(() => undefined);
  });

  const { signal } = new AbortController();
  const board = await Board.find(["https://files.example"], new Uint8Array(), signal, { atFront: false });
  void board.start();
  await settle();
  assert.equal(starts, 1);
  t.mock.timers.tick(LEAST_HEDGE_MS);
  await settle();
  assert.equal(starts, 2);
});

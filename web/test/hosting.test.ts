/**
 * An election whose page is served by a real nginx, and what three real browsers then send. Every node stands behind
 * one recording proxy, on the same site as nginx and the same origin as the replica's own copy of the page.
 */
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer, request as forward, type IncomingMessage } from "node:http";
import { join } from "node:path";
import { after, describe, test } from "node:test";
import { brotliCompressSync } from "node:zlib";
import { readLink } from "../client/link.ts";
import { en } from "../locale/en.ts";
import { es } from "../locale/es.ts";
import { at, generate } from "../protocol/lists.ts";
import { device, heading, launch } from "./browser.ts";
import { day, startClub } from "./club.ts";
import { hustings } from "./cluster.ts";
import { ENGINES, freePort, until, type Engine } from "./engines.ts";
import { siteFolder, startNginx } from "./nginx.ts";

const [publicPort, nodePort, hostPort] = [await freePort(), await freePort(), await freePort()];
const [nodes, host] = [`http://127.0.0.1:${publicPort}`, `http://127.0.0.1:${hostPort}/2030/`];

/** What browsers have sent to the nodes. While `deaf`, a ballot gets no answer. */
const seen: IncomingMessage[] = [];
let [deaf, lastReceipt] = [false, ""];
const proxy = createServer((request, response) => {
  if (request.headers["sec-fetch-mode"] && request.headers["user-agent"] !== "node") seen.push(request);
  if (deaf && request.url === "/ballot") return;
  const { method, url: path, headers } = request;
  const onward = forward({ host: "127.0.0.1", port: nodePort, method, path, headers }, (answer) => {
    if (path === "/ballot") answer.on("data", (text) => (lastReceipt = String(text)));
    answer.pipe(response.writeHead(answer.statusCode ?? 502, answer.headers));
  });
  request.pipe(onward.on("error", () => response.destroy()));
}).listen(publicPort, "127.0.0.1");
await once(proxy, "listening");

const club = await startClub(
  {
    "members.csv": `id,name,address,language\n${generate(8, (i) => `m${i},M ${i},${i} Quay,${i ? "" : "Spanish"}\n`).join("")}`,
    "logo.png": readFileSync(new URL("../../docs/images/voting-page.png", import.meta.url)),
    "election.toml": `version = 2
title = "Harbourline"
logo = "logo.png"
page_addresses = ["${host}"]
opens = "${day(0)}"
closes = "${day(3)}"
grace = "4s"
translations.es = { Harbourline = "Línea del puerto" }
contest = [{ id = "ferry", rule = "motion", title = "A ferry", text = "That we buy one." }]
`,
  },
  ["--public", nodes, "--listen", `127.0.0.1:${nodePort}`],
);
const links: string[] = [];
for (let i = 0; i < 8; i++) links.push(await club.link(`m${i}`));
const { election } = readLink(at(links, 0));

const root = siteFolder();
const site = join(root, "2030");
await hustings("site", nodes, site, "--election", election);
const stopNginx = await startNginx(join(site, "nginx.conf"), root, hostPort);
after(async () => {
  await Promise.all([stopNginx(), club.stop()]);
  proxy.closeAllConnections();
  proxy.close();
});

const isStatic = ({ url = "" }: IncomingMessage) => /^\/($|file|keys|network|manifest)/.test(url);

test("the site is written only for the election that the operator names", async () => {
  await assert.rejects(
    hustings("site", nodes, join(root, "other"), "--election", "0".repeat(64)),
    /not that of the election named/,
  );
});

test("an address that is typed without its last slash leads to the page", async () => {
  const { url, status } = await fetch(host.slice(0, -1));
  assert.deepEqual({ url, status }, { url: host, status: 200 });
});

test("a letter leads to nginx, which carries every static file, compressed and in the member's language", async (t) => {
  const browser = await launch();
  t.after(() => browser.close());
  const context = await device(browser);
  const encodings: Record<string, string | undefined> = {};
  context.on("response", (response) => {
    const url = response.url();
    if (url.startsWith(host) && response.ok()) encodings[url] = response.headers()["content-encoding"] ?? "none";
  });
  assert.ok(at(links, 0).startsWith(`${host}#`));
  const page = await context.open(at(links, 0));
  await heading(page, es.startTitle);
  await page.locator(".logo img").waitFor();
  // The page, its Spanish, the manifest, the address book and the keys, and then the logo.
  await until("the keys", () => Promise.resolve(Object.keys(encodings).length === 6));
  assert.deepEqual(Object.values(encodings).sort(), ["br", "br", "br", "br", "br", "none"]);
  assert.deepEqual(seen.filter(isStatic), []);
  assert.equal((await fetch(host)).headers.get("content-security-policy"), "frame-ancestors 'none'");
});

/** Presses a control, again if need be, until some element has a text. */
async function pressUntil(engine: Engine, name: string, text: string) {
  const find = (selector: string, text: string) =>
    `[...document.querySelectorAll("${selector}")].find((each) => each.textContent.includes(${JSON.stringify(text)}))`;
  const script = `!!${find("h1, button, label, .notice", text)} || void ${find("button", name)}?.click()`;
  await until(text, () => engine.evaluate(script));
}

/** Votes, closing the page once the ballot has left, and checks the receipt. It returns the requests about the ballot. */
async function vote(engine: Engine, link: string): Promise<IncomingMessage[]> {
  const from = seen.length;
  const about = () => seen.slice(from).filter(({ url }) => url?.startsWith("/ballot"));
  deaf = true;
  await engine.reopen(link);
  await pressUntil(engine, en.start, en.toReview);
  await engine.evaluate(`document.querySelector("input[type=radio]").click()`);
  await pressUntil(engine, en.toReview, en.cast);
  await pressUntil(engine, en.cast, en.castingTitle);
  await until("the cast", () => Promise.resolve(about().length > 0));
  await engine.reopen("about:blank");
  await until("the ballot from the closing page", () => Promise.resolve(about().length > 1));
  deaf = false;
  await engine.reopen(link);
  await pressUntil(engine, en.cast, en.savedTitle);

  await engine.reopen(link.replace(/&c=[^&]*/, ""));
  await pressUntil(engine, en.receiptTitle, en.orPaste);
  await engine.evaluate(`Object.assign(document.querySelector("textarea"), { value: ${JSON.stringify(lastReceipt)} })
    .dispatchEvent(new Event("input"))`);
  await pressUntil(engine, en.check, en.receiptOnBoard);
  return about();
}

describe("a request about a ballot is the same from any host", () => {
  for (const [i, [name, startEngine]] of Object.entries(ENGINES).entries()) {
    test(name, async (t) => {
      const engine = await startEngine();
      t.after(() => engine.quit());
      const shapes = [];
      for (const link of [at(links, 1 + 2 * i), at(links, 2 + 2 * i).replace(host, `${nodes}/`)]) {
        const requests = await vote(engine, link);
        for (const { method, headers, socket } of requests) {
          assert.notEqual(method, "OPTIONS");
          assert.deepEqual(
            [headers.origin, headers.referer, headers["sec-fetch-site"]],
            ["null", undefined, "cross-site"],
          );
          // WebKit has one pool of connections for each server, as site.md says.
          if (name === "WebKit") continue;
          const fromHome = seen.filter((other) => other.socket === socket && other.headers.origin !== "null");
          assert.deepEqual(
            fromHome.map(({ url }) => url),
            [],
            "the page did not come by this connection",
          );
        }
        shapes.push(new Set(requests.map(({ method, rawHeaders }) => [method, ...rawHeaders].join(" "))));
      }
      assert.deepEqual(shapes[0], shapes[1]);
      assert.deepEqual(new Set(seen.slice(-40).map(({ method }) => method)), new Set(["GET", "POST"]));
    });
  }
});

test("the replica finds the right page at nginx", async () => {
  await until("the checklist", async () =>
    (await hustings("checklist", nodes)).includes(`${host} serves the right page`),
  );
});

test("a host whose files are false cannot mislead the page, which turns to the replica", async (t) => {
  for (const path of [`file/${election}`, `keys/${election}/0`]) {
    const changed = readFileSync(join(site, path), "utf8")
      .replace("Harbourline", "Pirate")
      .replace("index ", "index 1");
    writeFileSync(join(site, `${path}.br`), brotliCompressSync(changed));
  }
  const engine = await ENGINES.Chromium();
  t.after(() => engine.quit());
  const from = seen.length;
  await vote(engine, at(links, 7));
  assert.doesNotMatch((await engine.evaluate("document.body.innerText")) as string, /Pirate/);
  const fetched = seen.slice(from).map(({ url }) => url);
  assert.ok(fetched.includes(`/file/${election}`) && fetched.includes(`/keys/${election}/0`));
});

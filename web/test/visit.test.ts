/** What a visit asks of the fronts, and what a front can do to it. */
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { connect, type AddressInfo, type Socket } from "node:net";
import { test, type TestContext } from "node:test";
import { BALLOT_HEDGE_MS } from "../client/timings.ts";
import { en } from "../locale/en.ts";
import { answer, cast, device, heading, mark, press, reserve, shows } from "./browser.ts";
import { inspect } from "./inspect.ts";
import { startVenue } from "./venue.ts";

// Without this flag, each connection would be made twice: once to be refused for its certificate.
const { cluster, browser } = await startVenue(["-https"], ["--ignore-certificate-errors"]);
await cluster.next();

/** Votes through a proxy, and returns the requests and the bytes that each connection brought. */
async function visit(t: TestContext) {
  const connections: Socket[] = [];
  const proxy = createServer().listen(0, "127.0.0.1");
  proxy.on("connect", ({ url }, client) => {
    if (!cluster.urls().includes(`https://${url}`)) return void client.destroy();
    const node = connect(Number(new URL(`https://${url}`).port), "127.0.0.1");
    connections.push(node);
    client.write("HTTP/1.1 200 OK\r\n\r\n");
    client.on("error", () => node.destroy()).pipe(node);
    node.on("error", () => client.destroy()).pipe(client);
  });
  t.after(() => proxy.close());
  await once(proxy, "listening");
  const server = `127.0.0.1:${(proxy.address() as AddressInfo).port}`;
  const context = await device(browser, { proxy: { server, bypass: "<-loopback>" } });
  const requests: string[] = [];
  context.on("request", (request) => {
    const { origin, pathname } = new URL(request.url());
    requests.push(`${["board", "issuer", "intake"].find((role) => cluster.urls(role).includes(origin))} ${pathname}`);
  });
  // A second try, which a busy machine can bring about, is no part of a visit.
  await context.addInitScript((ballotHedgeMs) => {
    const [wait, ask] = [window.setTimeout.bind(window), fetch.bind(window)];
    let open = 0;
    const later = (then: () => void) => (open > 0 ? void wait(() => later(then), 100) : then());
    Object.assign(window, {
      setTimeout: (then: () => void, ms: number) => wait(() => later(then), ms === ballotHedgeMs ? 10_000 : ms),
      fetch(url: string, init: object) {
        open++;
        return ask(url, init).finally(() => wait(() => open--, 200));
      },
    });
  }, BALLOT_HEDGE_MS);
  const page = await context.open(cluster.member().link);
  await mark(page);
  await cast(page);
  await context.close();
  return { requests, received: connections.map(({ bytesRead }) => bytesRead) };
}

test("a visit is six requests on two connections, and at most 115 KB", async (t) => {
  const { requests, received } = await visit(t);
  assert.deepEqual(requests, [
    "issuer /",
    "issuer /start",
    "issuer /stamp",
    "issuer /ready",
    "issuer /claim",
    "intake /ballot",
  ]);
  assert.equal(received.length, 2);
  const total = received.reduce((sum, bytes) => sum + bytes, 0);
  t.diagnostic(`${total} bytes: ${received.join(" + ")}`);
  assert.ok(total > 50_000 && total <= 115_000);
});

test("a member who is queued is told so, claims nothing, and is served by another group", async () => {
  const context = await device(browser);
  const claims: string[] = [];
  context.on("request", (request) => request.url().includes("/claim") && claims.push(request.url()));
  let open = "none";
  await context.route("**/ready?*", (route) =>
    route.request().url().startsWith(open) ? route.continue() : answer(route, { turn: "wait" }),
  );
  const page = await context.open(cluster.member().link);
  await mark(page);
  const isElsewhere = (url: string) => url.includes("waited=") && !url.startsWith(cluster.url("issuer:1"));
  const second = page.waitForRequest((request) => isElsewhere(request.url()));
  await press(page, "cast");
  await shows(page, "queueText");
  await inspect(page, "queued");
  const { origin } = new URL((await second).url());
  assert.equal(claims.length, 0);
  open = origin;
  await heading(page, en.savedTitle);
  assert.equal(claims[0]?.replace(/\?waited=\d+$/, ""), `${origin}/claim`);
  await context.close();
});

test("a ballot does not wait behind claims", async () => {
  const context = await device(browser);
  const page = await context.open(cluster.member().link);
  await mark(page);
  await reserve(page);
  await shows(page, "claimed");
  await context.route("**/ready?*", (route) => answer(route, { turn: "wait" }));
  await cast(page);
  await context.close();
});

test("a front's word that a slot is struck or claimed stops nobody", async () => {
  for (const lie of [{ struck: true }, { claimed: true }]) {
    const context = await device(browser, { ignoreHTTPSErrors: true });
    const slot = { on_roll: true, versions: [0, 0], ...lie };
    await context.route(`${cluster.url("issuer:1")}/slot/*`, (route) => answer(route, slot));
    await context.route("**/start?*", async (route) => {
      const body = await (await route.fetch()).body();
      await route.fulfill({ body, headers: { "Hustings-Slot": JSON.stringify(slot) } });
    });
    const page = await context.open(cluster.member().link);
    await mark(page);
    await cast(page);
    await context.close();
  }
});

/** Counts what a new device receives in a whole vote, TLS included, by sending Chromium through a proxy. */
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { connect, type AddressInfo, type Socket } from "node:net";
import { test } from "node:test";
import { cast, device, mark } from "./browser.ts";
import { startVenue } from "./venue.ts";

// Without this flag, each connection would be made twice: once to be refused for its certificate.
const { cluster, browser } = await startVenue(["-https"], ["--ignore-certificate-errors"]);
await cluster.next();

test("a new device receives at most 115 KB", async (t) => {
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
  const page = await context.open(cluster.member().link);
  await mark(page);
  await cast(page);
  await context.close();

  const received = connections.map(({ bytesRead }) => bytesRead);
  const total = received.reduce((sum, bytes) => sum + bytes, 0);
  t.diagnostic(`${total} bytes: ${received.join(" + ")}`);
  assert.ok(total > 50_000 && total <= 115_000);
});

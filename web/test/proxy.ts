/** A web server in front of a page's host, which a test can make answer in its place. */
import { once } from "node:events";
import { createServer, request, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import type { TestContext } from "node:test";

/** Passes on each request that `answers` has not dealt with. It returns a function that leads a link through the proxy. */
export async function startProxy(
  t: TestContext,
  host: string,
  answers: (path: string, response: ServerResponse) => unknown,
) {
  const { hostname, port } = new URL(host);
  const proxy = createServer((asked, response) => {
    const { method, url: path = "", headers } = asked;
    if (answers(path, response)) return;
    const onward = request({ hostname, port, method, path, headers }, (reply) =>
      reply.pipe(response.writeHead(reply.statusCode ?? 502, reply.headers)),
    );
    asked.pipe(onward.on("error", () => response.destroy()));
  }).listen(0, hostname);
  t.after(() => proxy.close().closeAllConnections());
  await once(proxy, "listening");
  return (link: string) => link.replace(`:${port}/`, `:${(proxy.address() as AddressInfo).port}/`);
}

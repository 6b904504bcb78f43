import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { fromHex } from "../protocol/bytes.ts";
import { spell } from "../protocol/code.ts";
import { checkRecord } from "./check.ts";
import { httpSource } from "./http.ts";
import { MAX_FILE_SIZE } from "./record.ts";
import { recordVectors } from "./testing.ts";

const { good, election, result } = recordVectors("checker");

async function serve(t: TestContext, listener: RequestListener) {
  const server = createServer(listener).listen(0, "127.0.0.1");
  t.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  return httpSource(`http://127.0.0.1:${(server.address() as AddressInfo).port}/record`);
}

test("a record is checked from a URL, with progress, through a busy answer and a broken connection", async (t) => {
  let requests = 0;
  const source = await serve(t, ({ url = "" }, response) => {
    if (++requests === 2) response.writeHead(503).end();
    else if (requests === 5) response.destroy();
    else response.end(good.get(url.replace("/record/", "")));
  });
  const steps = new Set<string>();
  const report = await checkRecord(source, {
    election: spell(fromHex(election)),
    onProgress: ({ step }) => steps.add(step),
  });
  assert.deepEqual(report.result, result);
  assert.deepEqual([...steps], ["download", "log", "shuffles", "decryptions", "count"]);
});

test("a missing chunk is the publisher's fault, and no mixer's", async (t) => {
  let chunks = 0;
  const source = await serve(t, ({ url = "" }, response) => {
    if (url.includes("chunk") && ++chunks > 8) response.writeHead(404).end();
    else response.end(good.get(url.replace("/record/", "")));
  });
  const { failure, rejected, log } = await checkRecord(source);
  assert.deepEqual([failure?.check, failure?.party, rejected, log?.phase], ["A7", "publisher", [], "final"]);
});

test("an answer larger than any file of a record is refused", async (t) => {
  const source = await serve(t, (_, response) => response.end(new Uint8Array(MAX_FILE_SIZE + 1)));
  assert.match((await checkRecord(source)).failure?.message ?? "", /larger than any file/);
});

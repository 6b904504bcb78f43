import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { gzipSync } from "node:zlib";
import { fromHex, fromUtf8 } from "../protocol/bytes.ts";
import { spell } from "../protocol/code.ts";
import { checkRecord, type Source } from "./check.ts";
import { httpSource } from "./http.ts";
import { MAX_FILE_SIZE } from "./record.ts";
import { recordVectors, type Files } from "./testing.ts";

const { good, election, result, cases } = recordVectors("v2/checker");

/** Serves a record. `interfere` may answer a request itself, and then returns something. */
async function serve(t: TestContext, files: Files, interfere?: (url: URL, response: ServerResponse) => unknown) {
  const server = createServer((request, response) => {
    const url = new URL(request.url ?? "", "http://record");
    const file = files.get(url.pathname.replace("/record/", ""));
    if (!interfere?.(url, response)) response.writeHead(file ? 200 : 404).end(file);
  }).listen(0, "127.0.0.1");
  t.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  return httpSource(`http://127.0.0.1:${(server.address() as AddressInfo).port}/record`);
}

const without = (prefix: string) => new Map([...good].filter(([path]) => !path.startsWith(prefix)));

/** Returns the good record, with the last bit of some files flipped. */
function flipped(prefix: string): Files {
  const flip = (bytes: Uint8Array) => bytes.map((byte, i) => (i === bytes.length - 1 ? byte ^ 1 : byte));
  return new Map([...good].map(([path, bytes]) => [path, path.startsWith(prefix) ? flip(bytes) : bytes]));
}

test("a record is checked from a URL, with progress, through a busy answer and a broken connection", async (t) => {
  let requests = 0;
  const source = await serve(t, good, (_, response) =>
    ++requests === 3 ? response.writeHead(503).end() : requests === 6 && response.destroy(),
  );
  const steps = new Set<string>();
  const report = await checkRecord([source], {
    election: spell(fromHex(election)),
    onProgress: ({ step }) => steps.add(step),
  });
  assert.deepEqual(report.result, result);
  assert.deepEqual([...steps], ["download", "log", "shuffles", "decryptions", "count"]);
});

test("a file that no server supplies leaves the check unfinished, and blames nobody", async (t) => {
  for (const prefix of ["manifest", "checkpoint", "tile/", "chunk/"]) {
    const sources = [await serve(t, flipped(prefix)), await serve(t, without(prefix))];
    const { verdict, failure, rejected, error } = await checkRecord(sources);
    assert.deepEqual([verdict, failure, rejected], ["unfinished", undefined, []], prefix);
    assert.match(error ?? "", /answered 404|lacks a bundle/);
  }
});

test("what one server lacks or has wrong comes from another", async (t) => {
  const bad = [recordVectors("checker").good, without("chunk/"), flipped("tile/"), flipped("chunk/"), without("tile/")];
  const sources = await Promise.all([...bad, good].map((files) => serve(t, files)));
  assert.deepEqual((await checkRecord(sources, { election })).result, result);
  const halves = await Promise.all([without("tile/"), without("chunk/")].map((files) => serve(t, files)));
  assert.deepEqual((await checkRecord(halves)).result, result);
});

test("a chunk that every server has wrong leaves the check unfinished, and is no mixer's fault", async (t) => {
  const { verdict, failure, rejected } = await checkRecord([await serve(t, flipped("chunk/"))]);
  assert.deepEqual([verdict, failure?.check, failure?.party, rejected], ["unfinished", "A7", "publisher", []]);
});

test("no fault of a transport reads as a fault of the record", async (t) => {
  const faults: Record<string, (file: Uint8Array, response: ServerResponse) => unknown> = {
    compressed: (file, response) => response.writeHead(200, { "Content-Encoding": "gzip" }).end(gzipSync(file)),
    "compressed in silence": (file, response) => response.end(gzipSync(file)),
    "cut short": (file, response) => response.end(file.subarray(0, file.length >> 1)),
    "an error page": (_, response) => response.end("<html>Please sign in</html>"),
    "a redirect": (_, response) => response.writeHead(302, { Location: "/sign-in" }).end(),
  };
  for (const [name, fault] of Object.entries(faults)) {
    for (const prefix of ["manifest", "checkpoint", "tile/", "chunk/"]) {
      const source = await serve(t, good, ({ pathname }, response) => {
        const path = pathname.replace("/record/", "");
        const file = good.get(path);
        if (pathname === "/sign-in") return response.end("<html>Please sign in</html>");
        return file && path.startsWith(prefix) && fault(file, response);
      });
      const { verdict } = await checkRecord([source]);
      assert.equal(verdict, name === "compressed" ? "verified" : "unfinished", `${name}: ${prefix}`);
    }
  }
});

test("servers whose standing checkpoints conflict prove a fork", async (t) => {
  const { files } = cases.find(({ name }) => name === "completions come out of order") ?? assert.fail();
  const { verdict, failure } = await checkRecord([await serve(t, good), await serve(t, files)]);
  assert.deepEqual([verdict, failure?.check], ["wrong", "A17"]);
});

test("a cache that holds another election's tiles under their plain URLs is not used", async (t) => {
  const source = await serve(t, good, ({ pathname, searchParams }, response) => {
    return pathname.includes("/tile/") && searchParams.get("election") !== election && response.end("an old tile");
  });
  assert.equal((await checkRecord([source])).verdict, "verified");
});

test("an answer larger than any file of a record is refused", async (t) => {
  const source = await serve(t, good, (_, response) => response.end(new Uint8Array(MAX_FILE_SIZE + 1)));
  assert.match((await checkRecord([source])).error ?? "", /larger than any file/);
});

test("servers that lag behind a receipt are at fault only if no other could have its log", async (t) => {
  const { good, cases } = recordVectors("checker");
  const seen = [fromUtf8(good.get("checkpoint") ?? assert.fail())];
  const early = cases.find(({ name }) => name === "no result is signed") ?? assert.fail();
  const [lagging, absent] = [await serve(t, early.files), await serve(t, new Map())];
  let asked = 0;
  const slow = await serve(t, good, ({ pathname }) => pathname.endsWith("/checkpoint") && asked++ === 0);
  const outcome = async (...sources: Source[]) => {
    const { verdict, failure } = await checkRecord(sources, { seen });
    return [verdict, failure?.check];
  };
  assert.deepEqual(await outcome(lagging, absent), ["unfinished", undefined]);
  assert.deepEqual(await outcome(lagging, slow), ["verified", undefined]);
  assert.deepEqual(await outcome(lagging), ["wrong", "A17"]);
});

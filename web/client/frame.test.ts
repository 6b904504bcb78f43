import assert from "node:assert/strict";
import { test } from "node:test";

test("the frame takes orders from its own page only", async (t) => {
  let hear: (event: unknown) => void = () => assert.fail("the frame does not listen");
  const parent = { postMessage: () => undefined };
  Object.assign(globalThis, { parent, addEventListener: (_: string, listener: typeof hear) => (hear = listener) });
  const fetch = t.mock.method(globalThis, "fetch", () => Promise.resolve(new Response()));
  await import("./frame.ts");
  for (const source of [{}, parent]) {
    hear({ source, data: { url: "https://node.invalid/", limit: 1 }, ports: [{ postMessage: () => undefined }] });
    assert.equal(fetch.mock.callCount(), source === parent ? 1 : 0);
  }
});

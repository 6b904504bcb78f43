import assert from "node:assert/strict";
import { test } from "node:test";
import { generate } from "../protocol/lists.ts";

const NODES = generate(5, (i) => `https://group${i}.example.org`);
Object.assign(globalThis, { document: {}, location: new URL(`${NODES[0]}/#e=00`), addEventListener: () => undefined });

/** Returns the module as a newly opened page has it. */
const newPage = (n: number) => import(`./route.ts?page=${n}`) as Promise<typeof import("./route.ts")>;

test("a page asks its own host first until it has a credential, and then prefers no node", async () => {
  const firsts = new Map<string | undefined, number>();
  for (let n = 0; n < 300; n++) {
    const { rank, demote, leaveHome } = await newPage(n);
    const order = () => NODES.toSorted((a, b) => rank(a) - rank(b));
    const before = order();
    assert.equal(before[0], NODES[0]);
    assert.deepEqual(order(), before, "it keeps to its nodes");
    if (n % 2) {
      demote(NODES[0] ?? "");
      assert.deepEqual(order(), [...before.slice(1), NODES[0]]);
    }
    leaveHome();
    firsts.set(order()[0], (firsts.get(order()[0]) ?? 0) + 1);
  }
  // A fair draw falls outside these bounds less than once in a million runs.
  for (const node of NODES) assert.ok(Math.abs((firsts.get(node) ?? 0) - 60) < 40, JSON.stringify([...firsts]));
});

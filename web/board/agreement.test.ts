import assert from "node:assert/strict";
import { test } from "node:test";
import { join, uint } from "../protocol/bytes.ts";
import { generate } from "../protocol/lists.ts";
import { isConsistent, leafHash, treeRoot } from "../protocol/merkle.ts";
import { consistencyProof } from "./agreement.ts";

test("a log's tiles prove that it extends each of its prefixes, and no other log", async () => {
  const leaves = generate(1100, (i) => leafHash(uint(4, i)));
  const levels = [leaves, generate(4, (i) => treeRoot(leaves.slice(256 * i, 256 * (i + 1))))];
  const read = (path: string) => {
    const [level = 0, index = 0, width = 256] = path.match(/\d+/g)?.map(Number) ?? [];
    return Promise.resolve(join(levels[level]?.slice(256 * index, 256 * index + width) ?? []));
  };
  const sizes = [1, 2, 3, 7, 255, 256, 257, 512, 700, 1024, 1100];
  const trees = sizes.map((size) => ({ size, root: treeRoot(leaves.slice(0, size)) }));
  for (const long of trees) {
    for (const short of trees.filter(({ size }) => size <= long.size)) {
      const proof = await consistencyProof(short.size, long.size, read);
      assert.ok(isConsistent(short, long, proof), `${short.size} in ${long.size}`);
      assert.ok(!isConsistent({ ...short, root: leafHash(short.root) }, long, proof));
    }
  }
});

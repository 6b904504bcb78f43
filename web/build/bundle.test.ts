import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cpSync, mkdirSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { brotliCompressSync } from "node:zlib";
import { meetingPage, votingPage } from "./bundle.ts";

const web = fileURLToPath(new URL("..", import.meta.url));
const page = await votingPage();

// A new device may receive 115 KB in all, which test/visit.test.ts checks. See journal/pages/bugs/the-page-grew-with-its-fixes.md.
test("the voting page has at most 100 KB compressed", (t) => {
  const { length } = brotliCompressSync(page);
  t.diagnostic(`${length} bytes compressed, of ${Buffer.byteLength(page)}`);
  assert.ok(length <= 100_000);
});

const UNUSED = /Math\.random|\.cookie|<script [^>]*src|<link rel="(?!icon" href="data:)|url\(|@import/;

test("the voting page has no use for weak randomness, cookies or another file", () => {
  assert.doesNotMatch(page, UNUSED);
});

test("the meeting page keeps to the same two rules", async () => {
  const own = await meetingPage();
  assert.ok(brotliCompressSync(own).length <= 100_000);
  assert.doesNotMatch(own, UNUSED);
});

test("a build in another folder, time zone and locale gives the same bytes", (t) => {
  const copy = mkdtempSync(join(tmpdir(), "hustings-build-"));
  t.after(() => rmSync(copy, { recursive: true }));
  const unused = /\/(dist|node_modules\/(?!@noble|@esbuild|esbuild|preact|terser|acorn$|@jridgewell)[^/]+)$/;
  cpSync(web, copy, {
    recursive: true,
    filter: (path) => !unused.test(path) || /node_modules\/(preact|terser|acorn\/|@jridgewell)/.test(path),
  });
  mkdirSync(join(copy, "dist"));
  const env = { ...process.env, TZ: "Pacific/Auckland", LC_ALL: "tr_TR.UTF-8" };
  execFileSync(join(web, "node_modules/.bin/tsx"), ["build/main.ts"], { cwd: copy, env });
  assert.ok(readFileSync(join(copy, "dist/vote.html"), "utf8") === page);
});

/**
 * Runs the given test files, or all below web/, the slowest first. `node --test` would start them in the order of their names,
 * and end with one long file running alone.
 *
 *     tsx test/run.ts [--at-once FILES] [--quick] [FILE...]
 */
import { readdirSync } from "node:fs";
import { availableParallelism } from "node:os";
import { posix } from "node:path";
import { pipeline } from "node:stream/promises";
import { run } from "node:test";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import { report } from "./report.ts";

/** The files that take more than half a minute, longest first. Browser tests of less than a minute need no place here. */
const SLOW = [
  "test/mishaps.test.ts",
  "test/engines.test.ts",
  "test/changes.test.ts",
  "test/letters.test.ts",
  "test/tabs.test.ts",
  "test/shared.test.ts",
  "test/statements.test.ts",
  "checker/agreement.test.ts",
  "test/screens.test.ts",
  "test/interruptions.test.ts",
  "test/restoredmemory.test.ts",
  "test/vote.test.ts",
  "test/federation.test.ts",
  "test/frozen.test.ts",
  "test/accidents.test.ts",
  "test/check.test.ts",
  "test/aftercast.test.ts",
  "test/keptcheck.test.ts",
  "test/walk.test.ts",
  "test/desk.test.ts",
  "test/closing.test.ts",
  "test/board.test.ts",
  "test/paper.test.ts",
  "test/hosting.test.ts",
  "test/codepages.test.ts",
  "test/meeting.test.ts",
  "test/demo.test.ts",
  "checker/walks.test.ts",
  "checker/http.test.ts",
];

function testFiles(folder: string): string[] {
  return readdirSync(folder, { withFileTypes: true }).flatMap((entry) => {
    const path = posix.join(folder, entry.name);
    if (entry.isDirectory() && entry.name !== "node_modules") return testFiles(path);
    return path.endsWith(".test.ts") ? [path] : [];
  });
}

const { values, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    "at-once": { type: "string", default: String(Math.ceil(availableParallelism() / 2)) },
    // --quick ends within a minute, and is off since it leaves out the browsers and the slow files. Turn it on
    // between edits, as `make quick` does. See journal/testing/the-tests-in-six-minutes.md.
    quick: { type: "boolean", default: false },
  },
});

process.chdir(fileURLToPath(new URL("..", import.meta.url)));
const others = testFiles(".").filter((file) => !SLOW.includes(file));
const inBrowsers = others.filter((file) => file.startsWith("test/"));
const quick = others.filter((file) => !inBrowsers.includes(file));
const all = values.quick ? quick : [...SLOW, ...inBrowsers, ...quick];
const files = positionals.length > 0 ? positionals : all;

const events = run({ files, concurrency: Number(values["at-once"]) });
await pipeline(
  report(events, () => (process.exitCode = 1)),
  process.stdout,
);

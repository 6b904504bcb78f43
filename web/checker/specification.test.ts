import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";

const FOLDER = new URL("../../docs/specification/", import.meta.url);

/** Returns the first group of each match in the specification's files that have a name. */
function found(name: RegExp, pattern: RegExp): string[] {
  const files = readdirSync(FOLDER, { recursive: true, encoding: "utf8" }).filter((file) => name.test(file));
  const texts = files.map((file) => readFileSync(new URL(file, FOLDER), "utf8"));
  return texts.flatMap((text) => Array.from(text.matchAll(pattern), ([, group]) => group ?? ""));
}

const DEFINITION = /^(?:\| |- \*\*)((?:GRP-|[A-Z])\d+)(?: \||\.\*\*)/gm;

test("no two checks have the same number", () => {
  // Version 1 has its own form of the shuffle's checks.
  const numbers = found(/(?<!versions)\.md$/, DEFINITION);
  assert.ok(numbers.length > 100);
  assert.deepEqual(
    numbers.filter((number, i) => numbers.indexOf(number) < i),
    [],
  );
});

test("a vector names each check, but for those that the specification lists", () => {
  const named = new Set(found(/\.json$/, /"(?:\w+:\d+ )?([A-Z]\d\d?)[": ]/g));
  const unnamed = found(/\.md$/, DEFINITION).filter((number) => !named.has(number));
  const listed = readFileSync(new URL("../specification.md", FOLDER), "utf8").split("## Checks and their vectors")[1];
  assert.deepEqual(unnamed.sort(), listed?.match(/(?<=^\|[^|]*)(GRP-|[A-Z])\d+/gm)?.sort());
});

import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import typescript from "typescript";

const web = fileURLToPath(new URL("..", import.meta.url));

test("no modules import each other in a circle, even for a type", () => {
  const cleared = new Set<string>();
  function visit(file: string, trail: readonly string[]) {
    assert.ok(!trail.includes(file), [...trail, file].join(" imports "));
    if (cleared.has(file)) return;
    for (const { fileName } of typescript.preProcessFile(readFileSync(join(web, file), "utf8")).importedFiles) {
      if (fileName.startsWith(".")) visit(join(dirname(file), fileName), [...trail, file]);
    }
    cleared.add(file);
  }
  const folders = readdirSync(web, { withFileTypes: true }).filter(
    (each) => each.isDirectory() && each.name !== "node_modules",
  );
  for (const { name } of folders) {
    for (const file of readdirSync(join(web, name))) if (/\.tsx?$/.test(file)) visit(join(name, file), []);
  }
  assert.ok(cleared.has("locale/board/en.ts"), "an import of a type alone is followed");
});

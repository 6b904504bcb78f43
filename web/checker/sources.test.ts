import assert from "node:assert/strict";
import { test } from "node:test";
import { fromAny, Unavailable, type Source } from "./sources.ts";

test("a source that drips each file is asked for only one, even if the others are slow or down", async (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const took: Record<string, number> = { drips: 119_000, narrow: 4000 };
  const sources = ["drips", "down", "narrow"].map((name) => ({ name }) as Source);
  const asked: string[] = [];
  for (let file = 0; file < 4; file++) {
    await fromAny(sources, ({ name }) => {
      asked.push(name);
      now += took[name] ?? 0;
      return name === "down" ? Promise.reject(new Unavailable("no answer")) : Promise.resolve();
    });
  }
  assert.deepEqual(asked, ["drips", "down", "narrow", "narrow", "narrow"]);
});

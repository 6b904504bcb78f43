import assert from "node:assert/strict";
import { test } from "node:test";
import { checkingHost } from "./hosts.ts";

test("a test's link leads where the member's letter says to check", () => {
  const hosts = (replicas: string[], page_addresses?: string[]) =>
    [0, 1, 2, 3, 4, 5]
      .map((slot) => Object.values(checkingHost({ page_addresses }, replicas, slot)).join(""))
      .join(" ");
  assert.equal(hosts(["a", "b", "c"]), "c/ c/ b/ b/ a/ a/");
  assert.equal(hosts(["a", "b", "c"], ["a/", "x/"]), "c/ b/ c/ b/ c/ b/");
  assert.equal(hosts(["a"], ["a/", "x/"]), "x/a a/ x/a a/ x/a a/");
  assert.equal(hosts(["a"]), "a/ a/ a/ a/ a/ a/");
});

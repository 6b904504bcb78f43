import assert from "node:assert/strict";
import { test } from "node:test";
import { hex, utf8 } from "../protocol/bytes.ts";
import { at } from "../protocol/lists.ts";
import type { Election } from "../protocol/manifest.ts";
import { addSheet, lacksSheet, loadHead } from "../protocol/sheets.ts";
import { readVectors } from "../protocol/testing.ts";
import { loadWhole } from "./sheets.ts";

const vector = readVectors("v7/sheets") as {
  manifest: string;
  head: string;
  election: string;
  sheets: string[];
  bad_sheets: Record<string, string>;
};

/** All that a member's ballot shows or is made from. */
function ballot({ classes, manifest }: Election, index: number) {
  const { boxes, ...own } = at(classes, index);
  const contests = own.contests.map((i) => ({ ...at(manifest.contests, i), classes: undefined }));
  const welsh = contests.map(({ title }) => manifest.translations?.cy?.[title]);
  return { own, contests, welsh, boxes: boxes.map(({ index, layout }) => [index, layout.width]) };
}

test("v7/sheets.json: the manifest gives the head's identity, and each sheet the manifest's class", () => {
  const [whole, device] = [loadWhole(utf8(vector.manifest)), loadHead(utf8(vector.head))];
  assert.deepEqual([hex(whole.id), hex(device.id)], [vector.election, vector.election]);
  for (const bad of Object.values(vector.bad_sheets))
    assert.throws(() => addSheet(device, 0, utf8(bad)), { check: "C12" });
  for (const [index, sheet] of vector.sheets.entries()) {
    assert.ok(lacksSheet(device, index));
    addSheet(device, index, utf8(sheet));
    assert.deepEqual(ballot(device, index), ballot(whole, index));
  }
});

/** Works out the head of a manifest that has sheets, and so the election's identity (sheets.md). */
import { sha256 } from "@noble/hashes/sha2.js";
import { hex, join, utf8 } from "../protocol/bytes.ts";
import { at } from "../protocol/lists.ts";
import { loadElection, type Election } from "../protocol/manifest.ts";
import { leafHash, treeRoot } from "../protocol/merkle.ts";
import { hasSheets } from "../protocol/sheets.ts";

const hashOf = (value: unknown) => sha256(utf8(JSON.stringify(value)));

/** `election` must have the hash of the whole manifest as its `id`. */
function identityOf({ id, manifest, classes, width }: Election): Uint8Array {
  const tables = Object.entries(manifest.translations ?? {});
  function line(content: object) {
    const strings = tables.length > 0 ? JSON.stringify(content).match(/"(?:[^"\\]|\\.)*"/g) : [];
    const translations = [...new Set(strings)].flatMap((quoted) => {
      const text = JSON.parse(quoted) as string;
      return tables.flatMap(([language, table]) => (Object.hasOwn(table, text) ? [[language, text, table[text]]] : []));
    });
    return { content, translations };
  }
  const indexOf = new Map(manifest.contests.map((contest, index) => [contest.id, index]));
  const hashes = manifest.contests.map((contest, index) =>
    hashOf({ ...line({ ...contest, classes: undefined }), index }),
  );
  const leaves = classes.map((own) => {
    const linked = own.contests.flatMap((index) => at(manifest.contests, index).without_winners_of ?? []);
    const listed = new Set([...own.contests, ...linked.flatMap((name) => indexOf.get(name) ?? [])]);
    const boxes = own.boxes.map(({ index, contests }) => ({ index, contests }));
    const first = hashOf({ ...line({ ...at(manifest.classes ?? [], own.index), listed_as: undefined }), boxes });
    return leafHash(join([first, ...[...listed].sort((a, b) => a - b).map((index) => at(hashes, index))]));
  });
  return hashOf({
    sheets: { manifest: hex(id), root: hex(treeRoot(leaves)), classes: classes.length, contests: hashes.length, width },
    languages: tables.map(([language]) => language),
    ...line({ ...manifest, classes: undefined, contests: null, translations: undefined }),
  });
}

/** Reads a whole manifest, as `loadElection` does, and gives it its identity. */
export function loadWhole(bytes: Uint8Array): Election {
  const election = loadElection(bytes);
  return hasSheets(election) ? { ...election, id: identityOf(election) } : election;
}

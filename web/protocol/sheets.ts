/** An election as a device has it, which has loaded only the manifest's head and its own sheets (sheets.md). */
import { sha256 } from "@noble/hashes/sha2.js";
import { fromBase64, fromHex, fromUtf8, join, utf8 } from "./bytes.ts";
import { newClass, type Class, type ClassDescription } from "./classes.ts";
import { demand } from "./failure.ts";
import { at, generate } from "./lists.ts";
import { loadElection, shapeOf, type Contest, type Election, type Manifest } from "./manifest.ts";
import { Layout, type Shape } from "./marks.ts";
import { isLeaf } from "./merkle.ts";

/** A part of the manifest, with the translations of its strings. */
export interface Line<T> {
  readonly content: T;
  readonly translations: readonly (readonly [language: string, from: string, to: string])[];
}

export interface Head extends Line<Omit<Manifest, "contests">> {
  readonly sheets: { manifest: string; root: string; classes: number; contests: number; width: number };
  readonly languages: readonly string[];
}

export interface ClassLine extends Line<ClassDescription> {
  readonly boxes: readonly { readonly index: number; readonly contests: readonly number[] }[];
}

export interface ContestLine extends Line<Contest> {
  readonly index: number;
}

/** Tells whether an election's identity is the hash of a head. */
export const hasSheets = ({ rules, classes }: Election) => rules.sheets && classes.length > 16;

/** It stands for every contest that is on none of the sheets. */
const UNKNOWN: Contest = { id: "-", rule: "motion", title: "-" };

function addTranslations({ manifest }: Election, { translations }: Line<unknown>): void {
  for (const [language, from, to] of translations)
    (manifest.translations?.[language] as Record<string, string>)[from] = to;
}

/** Reads a head, or else a manifest. The caller must compare its identity with the one that it trusts. */
export function loadHead(bytes: Uint8Array): Election {
  const text = fromUtf8(bytes);
  if (!text.startsWith('{"sheets":')) return loadElection(bytes);
  const head = JSON.parse(text) as Head;
  const { sheets } = head;
  const bare = loadElection(utf8(`${JSON.stringify({ ...head.content, contests: [UNKNOWN] }, null, 1)}\n`));
  const translations = Object.fromEntries(head.languages.map((language) => [language, Object.create(null) as never]));
  const election = {
    ...bare,
    sheets,
    id: sha256(bytes),
    manifest: { ...bare.manifest, translations, contests: generate(sheets.contests, () => UNKNOWN) },
    shapes: generate(sheets.contests, () => at(bare.shapes, 0)),
    classes: generate(sheets.classes, (index) => newClass({ id: "", title: "", weight: 1 }, index, [])),
    width: sheets.width,
  };
  addTranslations(election, head);
  return election;
}

export const lacksSheet = ({ classes }: Election, index: number) => at(classes, index).elements === 0;

/** Checks a class's sheet against the head, and then fills in that class and its contests. */
export function addSheet(election: Election, index: number, sheet: Uint8Array): void {
  const { sheets, classes, shapes, manifest, rules } = election;
  const [path = "", ...texts] = fromUtf8(sheet).split("\n");
  const [leaf, hashes] = [join(texts.map((text) => sha256(utf8(text)))), fromBase64(path.slice(1, -1))];
  demand(sheets && hashes && isLeaf(fromHex(sheets.root), classes.length, index, leaf, hashes), "C12", "not its sheet");
  if (!lacksSheet(election, index)) return;
  const [own, ...lines] = texts.map((text): unknown => JSON.parse(text)) as [ClassLine, ...ContestLine[]];
  for (const line of [own, ...lines]) addTranslations(election, line);
  for (const line of lines) {
    (manifest.contests as Contest[])[line.index] = line.content;
    (shapes as Shape[])[line.index] = shapeOf(line.content, rules);
  }
  const boxes = own.boxes.map((box) => {
    const layout = new Layout(box.contests.map((contest) => at(shapes, contest)));
    return { ...box, classes: [index], weight: own.content.weight, layout };
  });
  (classes as Class[])[index] = newClass(own.content, index, boxes);
}

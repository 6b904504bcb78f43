/** What the tests of the protocol and the checker share. */
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { equalBytes, fromHex, hex, join, utf8 } from "./bytes.ts";
import { Failure } from "./failure.ts";
import { decodeAll, type Group, type Point } from "./group.ts";
import { at } from "./lists.ts";

export function readVectors(name: string): unknown {
  return JSON.parse(readFileSync(new URL(`../../docs/specification/vectors/${name}.json`, import.meta.url), "utf8"));
}

export interface LogVectors {
  manifest: string;
  election: string;
  fingerprint: string;
  bad_manifests: Record<string, { old: string; new: string; fill?: string; times?: number }>;
  /** Version 2 has an address book too. */
  network?: string;
  bad_networks?: Record<string, { old: string; new: string }>;
  other_addresses?: Record<string, { party: string; address: { public: string; signature: string } }>;
  codes: { typed: string; key?: string }[];
  rolls: Record<string, string>;
  steps: { name: string; entry: string; refusal?: string }[];
}

export function bytes64(text: string): Uint8Array {
  return new Uint8Array(Buffer.from(text, "base64"));
}

export function points(group: Group, text: string): Point[] {
  return decodeAll(group, fromHex(text), text.length / 2 / group.size, "GRP-2");
}

export function scalar(group: Group, text: string): bigint {
  return group.scalars.decode(fromHex(text)) ?? assert.fail(`${text} is not a scalar`);
}

/** Returns "ok", or the check that fails. Any other error is a bug, and is thrown on. */
export function verdict(run: () => unknown): string {
  try {
    run();
    return "ok";
  } catch (error) {
    if (error instanceof Failure) return error.check;
    throw error;
  }
}

/** The folders of the two versions' vectors. */
export const VERSIONS = ["", "v2/"];

/** The vectors that offer entries to a log. */
export const LOGS = [
  "log",
  "v2/log",
  "v2/rules",
  "v3/log",
  "v3/rules",
  "v4/log",
  "v5/plain-quorum",
  "v5/eight-replicas",
  "v5/member-limit",
  "v5/claims",
  "v5/unsealing",
  "v6/restore",
  "v6/dropped",
  "v7/closing",
  "v7/joint-keys",
  "v7/meeting",
  "v7/no-grace",
  "v7/overdue",
  "v7/registrar-papers",
  "v7/round",
];

/** Returns a repeatable source of whole numbers below a bound. */
export function seeded(seed: string): (bound: number) => number {
  let counter = 0;
  return (bound) => createHash("sha256").update(`${seed}/${counter++}`).digest().readUInt32BE() % bound;
}

const INSERTIONS = ["\0", "\n", " ", "0", "=", '"', "\\", "{", "[]", "null", "-1", "1e99", "\ufeff"].map(utf8);

/** Returns bytes that differ from the given ones by a flipped bit, a cut, a gap, a repeat or an insertion. */
export function mutate(bytes: Uint8Array, below: (bound: number) => number): Uint8Array {
  const cut = below(bytes.length);
  const [head, tail] = [bytes.subarray(0, cut), bytes.subarray(cut)];
  const edits = [
    () => [head, Uint8Array.of(at(tail, 0) ^ (1 << below(8))), tail.subarray(1)],
    () => [head],
    () => [head, tail.subarray(1 + below(40))],
    () => [head, tail.subarray(0, 1 + below(120)), tail],
    () => [head, at(INSERTIONS, below(INSERTIONS.length)), tail],
  ];
  return join(at(edits, below(2) * below(edits.length))());
}

/**
 * How long each test whose name begins with "fuzz" goes on, from a FUZZTIME such as 30s, 10m or 1h. That tries many more
 * inputs, and is off to keep the suite short. Turn it on, as `make fuzz` does, after changing a parser.
 * journal/testing/fuzzing.md counts the inputs that ten minutes try.
 */
function fuzzMs(): number {
  const [, amount, unit] = /^(\d+)([smh])$/.exec(process.env["FUZZTIME"] ?? "0s") ?? assert.fail("bad FUZZTIME");
  return Number(amount) * 1000 * 60 ** "smh".indexOf(unit ?? "");
}

/**
 * Yields `count` seeded changes of each valid input, with that input's index. Until FUZZTIME has passed it yields more,
 * which have up to four changes each.
 */
export function* mutations(originals: readonly Uint8Array[], count: number): Generator<[Uint8Array, number]> {
  const end = performance.now() + fuzzMs();
  const sources = originals.map((original) => seeded(hex(original)));
  let round = 0;
  for (; round < count || performance.now() < end; round++) {
    for (const [which, original] of originals.entries()) {
      const below = at(sources, which);
      let bytes = mutate(original, below);
      for (let more = round < count ? 0 : below(4); more > 0 && bytes.length > 0; more--) bytes = mutate(bytes, below);
      if (!originals.some((valid) => equalBytes(bytes, valid))) yield [bytes, which];
    }
  }
  if (round > count) console.log(`${round * originals.length} inputs`);
}

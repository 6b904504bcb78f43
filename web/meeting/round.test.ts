/** Whatever issuers say, a device knows of a round only what was signed for the very wording that it shows. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { recordVectors, type Files } from "../checker/testing.ts";
import { Cursor } from "../protocol/bytes.ts";
import { kindNumber, type Kind } from "../protocol/entry.ts";
import { Failure } from "../protocol/failure.ts";
import { at, generate } from "../protocol/lists.ts";
import { loadElection } from "../protocol/manifest.ts";
import { mutate, seeded } from "../protocol/testing.ts";
import { authenticate, Round } from "./round.ts";

const { good, cases } = recordVectors("v7/meeting-record");
const reworded = cases.find(({ name }) => name === "a round has another wording")?.files ?? assert.fail();
const meeting = loadElection(good.get("manifest") ?? assert.fail());
const base64 = (bytes: Uint8Array) => Buffer.from(bytes).toString("base64");

/** Returns a short log's entries of some kinds. */
function entriesOf(files: Files, folder: string, ...kinds: Kind[]): Uint8Array[] {
  const [, bundle] = [...files].find(([path]) => path.startsWith(`${folder}tile/entries/`)) ?? assert.fail();
  const entries: Uint8Array[] = [];
  for (const cursor = new Cursor(bundle, "R3"); !cursor.done;) entries.push(cursor.sized());
  return entries.filter((entry) => kinds.some((kind) => kindNumber(kind) === entry[0]));
}

const STEPS: Kind[] = ["open", "stop", "close", "void", "result"];
const notices = entriesOf(good, "", "notice");
const logs = [entriesOf(good, "r/1/", ...STEPS), entriesOf(good, "r/2/", ...STEPS)];
const foreign = [
  ...entriesOf(good, "r/2/", "stop", "start", "approve"),
  ...entriesOf(reworded, "r/1/", ...STEPS),
  ...entriesOf(good, "", "open", "adjourn"),
];

const roundOf = (notice: Uint8Array) => new Round(meeting, authenticate(meeting, ["notice"], base64(notice)));
const isRefusal = (error: unknown) => error instanceof Failure || error instanceof RangeError;

test("fuzz: a round goes only forward, and only by its own signed entries", () => {
  for (let seed = 0; seed < 40; seed++) {
    const below = seeded(`news ${seed}`);
    const pick = <T>(items: readonly T[]) => at(items, below(items.length));
    const [own, other] = [at(logs, seed % 2), at(logs, 1 - (seed % 2))];
    const round = roundOf(at(notices, seed % 2));
    const known = new Set<number>();
    for (let word = 0; word < 4; word++) {
      const lie = [undefined, pick([...other, ...foreign]), mutate(pick(own), below)][below(3)];
      const entries = generate(below(3), () => pick(own)).filter((entry) => entry[0] !== kindNumber("stop"));
      const hear = () => round.hear({ number: 0, entries: [...entries, ...(lie ? [lie] : [])].map(base64) }, 0);
      if (lie) assert.throws(hear, isRefusal, `seed ${seed}`);
      else hear();
      for (const entry of entries) known.add(at(entry, 0));
      const has = (...kinds: Kind[]) => kinds.some((kind) => known.has(kindNumber(kind)));
      assert.deepEqual(
        [round.hasBegun, round.isOver, round.isVoid, round.isFinal],
        [has("open", "void", "result"), has("close", "void"), has("void"), has("void", "result")],
        `seed ${seed}`,
      );
    }
    assert.throws(() => roundOf(mutate(pick(notices), below)), isRefusal, `seed ${seed}`);
  }
});

test("a device takes no keys that were made for another wording", () => {
  const keys = entriesOf(reworded, "r/1/", "table-confirm", "mixer-key").map(base64);
  const round = roundOf(at(notices, 0));
  assert.throws(() => round.hear({ number: 1, keys }, 0), { check: "L4" });
  assert.equal(round.keys.size, 0);
});

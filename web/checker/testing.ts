/** What the checker's tests share: the vectors' records, and the Go checker as a user runs it. */
import { execFile } from "node:child_process";
import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join as joinPath } from "node:path";
import type { TestContext } from "node:test";
import { fileURLToPath } from "node:url";
import { hex, join } from "../protocol/bytes.ts";
import type { Entry } from "../protocol/entry.ts";
import { Failure } from "../protocol/failure.ts";
import type { Election } from "../protocol/manifest.ts";
import type { Marks, Shape } from "../protocol/marks.ts";
import type { Result } from "../protocol/result.ts";
import { bytes64, readVectors, type LogVectors } from "../protocol/testing.ts";
import { count, inForm } from "./count.ts";
import { Log } from "./log.ts";
import { encodeKeys, firstFalseVote } from "./votes.ts";

export type Files = Map<string, Uint8Array>;

interface Case {
  name: string;
  remove?: string[];
  write?: Record<string, { base?: string; head?: number; insert?: string; tail?: number }>;
  check?: string;
  party?: string;
  rejected?: string[];
  links_checked?: number;
  rejected_by_every_link?: string[];
}

/** Reads vectors that hold a whole record, and gives each case its files. */
export function recordVectors(name: string) {
  const vectors = readVectors(name) as Record<"election" | "seed", string> & {
    result: Result;
    files: Record<string, string>;
    cases: Case[];
  };
  const good: Files = new Map(Object.entries(vectors.files).map(([path, text]) => [path, bytes64(text)]));
  const cases = vectors.cases.map((each) => {
    const files = new Map(good);
    for (const path of each.remove ?? []) files.delete(path);
    for (const [path, { base = "", head = 0, insert = "", tail = 0 }] of Object.entries(each.write ?? {})) {
      const old = good.get(base) ?? new Uint8Array();
      files.set(path, join([old.subarray(0, head), bytes64(insert), old.subarray(old.length - tail)]));
    }
    return { ...each, files };
  });
  return { ...vectors, good, cases };
}

/** A log that checks each vote as it comes, and takes the rows of each roll from the vectors. */
export class OfferedLog extends Log {
  constructor(
    election: Election,
    private readonly rolls: LogVectors["rolls"],
  ) {
    super(election, (keys, vote) => {
      const found = firstFalseVote(election, { keys: encodeKeys(keys), votes: [vote] });
      if (found) throw new Failure(found.check, found.message);
    });
  }

  override append(bytes: Uint8Array): Entry {
    const entry = super.append(bytes);
    if (entry.kind === "roll") this.roll.supply(entry, [bytes64(this.rolls[hex(entry.keys.digest)] ?? "")]);
    return entry;
  }
}

/** Counts the ballots of an election of version 1, of which a spoiled one is undefined. */
export function countVersion1(
  shapes: readonly Shape[],
  papers: readonly (Marks | undefined)[],
  seed: Uint8Array,
): Result {
  const boxes = [{ classes: [0], weight: 1, contests: [...shapes.keys()], papers }];
  const older = shapes.map((shape) => ({ ...shape, older: { drawsUnvoted: true } }));
  const turnout = [{ members: papers.length, claims: papers.length, ballots: papers.length }];
  return inForm(count({ shapes: older, boxes, turnout, withdrawn: shapes.map(() => []), seed }), 1);
}

/** Writes files to a new folder that lasts as long as the test. */
export function writeFolder(t: TestContext, files: Files): string {
  const folder = mkdtempSync(joinPath(tmpdir(), "hustings-"));
  t.after(() => rmSync(folder, { recursive: true }));
  for (const [path, bytes] of files) {
    mkdirSync(dirname(joinPath(folder, path)), { recursive: true });
    writeFileSync(joinPath(folder, path), bytes);
  }
  return folder;
}

const ROOT = fileURLToPath(new URL("../..", import.meta.url));

export function run(command: string, ...args: string[]): Promise<{ status: unknown; stdout: string; stderr: string }> {
  const env = { ...process.env, MAKEFLAGS: "", MAKELEVEL: "" };
  return new Promise((resolve) => {
    execFile(command, args, { cwd: ROOT, env }, (error, stdout, stderr) =>
      resolve({ status: error ? error.code : 0, stdout, stderr }),
    );
  });
}

/** Runs the binary that `make build` leaves. */
export function hustings(...args: string[]) {
  return run(joinPath(ROOT, "bin/hustings"), ...args);
}

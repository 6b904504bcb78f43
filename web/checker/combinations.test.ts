/**
 * Both checkers count random polls, which combine every rule with a contest's own rules, links, withdrawals and paper
 * ballots, and recount them for vacancies. The Go test that draws them also holds them to a third, naive counter.
 * POLLS chooses their number.
 */
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { fromHex } from "../protocol/bytes.ts";
import type { ContestResult, Result } from "../protocol/result.ts";
import { count, contestIn, decide, type Poll } from "./count.ts";
import { run, writeFolder } from "./testing.ts";
import type { Contest, Outcome } from "./totals.ts";

type Recount = Pick<Contest, "absent" | "vacancy"> & { index: number; drawsUnvoted: boolean; result: ContestResult };
type Counted = Omit<Poll, "seed"> & { seed: string; result: Result; recounts?: Recount[] };

const essence = ({ winners, tied = [], undecided = 0, stages }: Outcome) => ({ winners, tied, undecided, stages });

test("both checkers count every combination of rules alike", async (t) => {
  const file = join(writeFolder(t, new Map()), "polls.json");
  const flags = [`-polls=${process.env["POLLS"] ?? 600}`, `-polls-to=${file}`];
  const go = await run("go", "test", "./internal/protocol/count", "-count=1", "-run=EveryCombination", ...flags);
  assert.equal(go.status, 0, go.stdout + go.stderr);
  const polls = JSON.parse(readFileSync(file, "utf8"), (_, value: unknown) => value ?? undefined) as Counted[];
  for (const [i, { seed, result, recounts = [], ...rest }] of polls.entries()) {
    const poll = { ...rest, seed: fromHex(seed) };
    const { contests } = count(poll);
    assert.deepEqual({ i, contests }, { i, contests: result.contests });
    assert.equal(
      JSON.stringify(contests),
      JSON.stringify(result.contests),
      "the digest needs the same order of fields",
    );
    for (const { index, absent, vacancy, drawsUnvoted, result } of recounts) {
      const { older, ...counted } = contestIn(poll, index, absent);
      const contest = { ...counted, vacancy, older: older && { ...older, drawsTies: false, drawsUnvoted } };
      assert.deepEqual({ i, vacancy, ...essence(decide(contest)) }, { i, vacancy, ...essence(result) });
    }
  }
});

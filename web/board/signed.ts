/** Reads the result, and keeps only what the replicas' signatures cover. */
import { formatTotals, formatUnits, VOTE } from "../checker/totals.ts";
import type { Board } from "../client/board.ts";
import { parseJson } from "../client/nodes.ts";
import { send } from "../client/route.ts";
import { equalBytes, fromHex, join } from "../protocol/bytes.ts";
import { parseEntry, type Entry } from "../protocol/entry.ts";
import { at, generate } from "../protocol/lists.ts";
import { isStv, type Shape } from "../protocol/marks.ts";
import { inclusionRoot } from "../protocol/merkle.ts";
import {
  digestOfRoot,
  partHash,
  resultDigest,
  type ContestResult,
  type Result,
  type Stage,
} from "../protocol/result.ts";
import { readPieces, type Pieces } from "./pieces.ts";
import { MAX_REPORT_SIZE } from "./status.ts";

/** Each stage's totals, in units of 0.00001, with option 1 first. */
type Table = readonly (readonly number[])[];

/** A replica's JSON may hold anything in a number's place. */
const count = (value: unknown) => Number(value);

/** Says who was level with the candidate whose ballots moved, and what told them apart. */
function tie(earlier: Table, moved: number, rivals: readonly number[]): Partial<Stage> {
  const level = (among: readonly number[], totals: readonly number[]) =>
    among.filter((option) => totals[option - 1] === totals[moved - 1]);
  const tied = level(rivals, at(earlier, earlier.length - 1));
  if (tied.length === 1) return {};
  let lot = tied;
  for (let stage = earlier.length - 1; stage >= 1; stage--) {
    lot = level(lot, at(earlier, stage - 1));
    if (lot.length === 1) return { tied, tie_broken_at: stage };
  }
  return { tied, lot };
}

function stvStages({ options, seats }: Shape, { valid, winners, quota = 0 }: ContestResult, table: Table): Stage[] {
  let continuing = generate(options, (i) => i + 1);
  const won: number[] = [];
  let nameless = false;
  return table.map((totals, i): Stage => {
    let cause: Partial<Stage> = {};
    if (i > 0) {
      const before = at(table, i - 1);
      const empty = continuing.filter((option) => before[option - 1] === 0 && !winners.includes(option));
      const fallen = totals.findIndex((total, place) => total < at(before, place)) + 1;
      const moved = fallen || at(empty, 0);
      const reason = won.includes(moved) ? { surplus: moved } : { excluded: moved };
      // Excluding a candidate who has no votes changes no total, so among several the totals do not show which it was.
      nameless = !fallen && (nameless || empty.length > 1);
      if (!nameless) cause = { ...reason, ...tie(table.slice(0, i), moved, won.includes(moved) ? won : continuing) };
      continuing = continuing.filter((option) => option !== moved);
    }
    const all = continuing.length + won.length === seats;
    const elected = continuing.filter((option) => all || at(totals, option - 1) >= quota * VOTE);
    continuing = continuing.filter((option) => !elected.includes(option));
    won.push(...elected);
    won.sort((a, b) => a - b);
    const gone = totals.reduce((left, total) => left - total, valid * VOTE);
    return {
      stage: i + 1,
      ...cause,
      votes: formatTotals(totals),
      ...(gone > 0 && { non_transferable: formatUnits(gone) }),
      ...(elected.length > 0 && { elected }),
    };
  });
}

function onlyStage({ rule }: Shape, { winners }: ContestResult, totals: readonly number[]): Stage {
  const stage = { stage: 1, votes: formatTotals(totals) };
  if (rule === "motion") return stage;
  const least = Math.min(...winners.map((option) => at(totals, option - 1)));
  const lot = totals.flatMap((total, i) => (total === least ? [i + 1] : []));
  return { ...stage, elected: winners, ...(lot.some((option) => !winners.includes(option)) && { lot }) };
}

/**
 * The digest of version 1 covers the winners and the totals, but not who moved or was elected at each stage. This works
 * the rest out again from those numbers, and takes nothing else from the replica's copy.
 */
export function fromSignedNumbers(shapes: readonly Shape[], result: Result): Result {
  const contests = shapes.map((shape, i): ContestResult => {
    const given = at(result.contests, i);
    const table = given.stages.map(({ votes }) => Object.values(votes).map((total) => Number(total.replace(".", ""))));
    if (table.some((totals) => totals.length !== shape.options)) throw new RangeError("a stage has the wrong options");
    const signed = {
      id: shape.id,
      rule: shape.rule,
      valid: count(given.valid),
      blank: count(given.blank),
      winners: given.winners.map(count),
      quota: count(given.quota ?? 0),
      stages: [],
      seed: "",
    };
    const ranked = shape.rule === "scottish-stv";
    return { ...signed, stages: ranked ? stvStages(shape, signed, table) : [onlyStage(shape, signed, at(table, 0))] };
  });
  return { ballots: count(result.ballots), blank: count(result.blank), spoiled: count(result.spoiled), contests };
}

/** The page draws contests at once until their text passes this size, and the others when the reader asks. */
const DRAWN_AT_ONCE = 32 * 2 ** 20;

/** Returns a number of bytes that the result of some contests cannot pass. Each stage has a total for every option. */
export function largestResult(shapes: readonly Shape[]): number {
  return shapes.reduce((size, { rule, options, seats, reopen }) => {
    const totals = options + (reopen ? seats : 0);
    // An exclusion in ERS97 takes a stage for each value that a paper can have.
    const stages = isStv(rule) ? totals * (rule === "ers97" ? Math.min(100, seats) : 1) + 1 : 1;
    return size + stages * (300 + 60 * totals);
  }, MAX_REPORT_SIZE);
}

function readVersion1(shapes: readonly Shape[], parts: Uint8Array[]): Pieces {
  const result = fromSignedNumbers(shapes, parseJson(join(parts)) as Result);
  return { result, unabridged: new Map(), digest: resultDigest(result) };
}

/** Returns the digest in the log's result entry. */
export function readDigest(board: Board, signal: AbortSignal): Promise<Uint8Array> {
  const digest = (all: Uint8Array[]) => (parseEntry(board.election, at(all, 0)) as Entry<"result">).count;
  return board.entries(["result"], digest, signal);
}

/** Returns the part of a result that an answer holds, if its path leads from that index to the signed digest. */
export function provePart(body: Uint8Array, index: number, parts: number, digest: Uint8Array): unknown {
  const { part, path } = parseJson(body) as { part: unknown; path: string };
  const root = inclusionRoot(partHash(part), index, parts, (path.match(/.{1,64}/gs) ?? []).map(fromHex));
  if (!root || !equalBytes(digestOfRoot(root), digest)) throw new RangeError("not the result that was signed");
  return part;
}

/** Reads a result one part at a time, and proves each. */
export function resultParts(board: Board, digest: Uint8Array) {
  const { shapes } = board.election;
  function read(index: number, limit: number, signal: AbortSignal) {
    return board.get(`/result/${index}`, limit, (body) => provePart(body, index, 1 + shapes.length, digest), signal);
  }
  const contest = (index: number, signal: AbortSignal) =>
    read(1 + index, largestResult([at(shapes, index)]), signal) as Promise<ContestResult>;
  return {
    /** Returns the result without its contests. */
    totals: (signal: AbortSignal) => read(0, MAX_REPORT_SIZE, signal) as Promise<Result>,
    contests: (indexes: readonly number[], signal: AbortSignal) =>
      Promise.all(indexes.map((index) => contest(index, signal))),
  };
}

/** Returns the whole result that has a digest. */
export function readResult(board: Board, digest: Uint8Array, signal: AbortSignal): Promise<Pieces> {
  const { election } = board;
  const { resultForm } = election.rules;
  function read(parts: Uint8Array[]) {
    const pieces = resultForm === 1 ? readVersion1(election.shapes, parts) : readPieces(parts, DRAWN_AT_ONCE);
    if ((pieces.result.version ?? 1) !== resultForm) throw new RangeError("a result of another version");
    if (!equalBytes(pieces.digest, digest)) throw new RangeError("not the result that was signed");
    return pieces;
  }
  // The parts of a success go round `get`, which would join them.
  let pieces: Pieces | undefined;
  const inParts: typeof send = async (request, life) => {
    const answer = await send(request, life);
    if (answer.status !== 200 || !answer.parts) return answer;
    pieces ??= read(answer.parts);
    return { ...answer, parts: [] };
  };
  const taken = (body: Uint8Array) => pieces ?? read([body]);
  return board.get("/result", largestResult(election.shapes), taken, signal, "board", inParts);
}

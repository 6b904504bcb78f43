/** What the board page reads, again and again. */
import { useState } from "preact/hooks";
import type { Board } from "../client/board.ts";
import { call, parseJson, sleep } from "../client/nodes.ts";
import { equalBytes } from "../protocol/bytes.ts";
import { parseEntry, type Entry } from "../protocol/entry.ts";
import { at } from "../protocol/lists.ts";
import { resultDigest, type Result } from "../protocol/result.ts";
import { useTask } from "../ui/parts.tsx";

const MAX_REPORT_SIZE = 16 * 2 ** 20;

export const PHASES = ["unstarted", "setup", "approved", "voting", "closing", "mixing", "final"] as const;

export interface Turnout {
  readonly time: number;
  readonly ballots: number;
}

/** The fields of a replica's `GET /status` that the page shows. Nothing proves them. */
export interface Status {
  readonly joined: boolean;
  readonly phase: (typeof PHASES)[number];
  readonly size: number;
  readonly members: number;
  readonly claims: number;
  readonly ballots: number;
  readonly deadline: number;
  readonly turnout: readonly Turnout[] | null;
  readonly mixers: readonly { readonly stage: string; readonly rejected?: readonly string[] }[];
  readonly waiting_for: readonly { readonly party: string }[] | null;
}

/**
 * Reads something over and over, while the page is in view, until `read` says that it is final.
 * It returns the latest value, and whether the latest try failed.
 */
export function useWatch<T>(
  read: (signal: AbortSignal) => Promise<T>,
  pauseMs: number,
  isFinal: (value: T) => boolean = () => false,
): { value?: T; failed?: boolean } {
  const [seen, setSeen] = useState<{ value?: T; failed?: boolean }>({});
  const fail = () => setSeen(({ value }) => ({ value, failed: true }));
  useTask(
    async (signal) => {
      for (let pause = 0; ; pause = pauseMs) {
        await sleep(pause, signal);
        if (document.hidden) continue;
        const value = await read(signal).catch(() => undefined);
        if (value === undefined) {
          fail();
          continue;
        }
        setSeen({ value });
        if (isFinal(value)) return;
      }
    },
    fail,
    [],
  );
  return seen;
}

export function readStatus(board: Board, signal: AbortSignal): Promise<Status> {
  function read(body: Uint8Array) {
    const status = parseJson(body) as Status;
    const { size, members, claims, ballots, deadline, turnout, mixers, waiting_for } = status;
    const numbers = [size, members, claims, ballots, deadline, ...(turnout ?? []).flatMap((p) => [p.time, p.ballots])];
    const texts = [...mixers.map(({ stage }) => stage), ...(waiting_for ?? []).map(({ party }) => party)];
    const sound = numbers.every(Number.isSafeInteger) && texts.every((text) => typeof text === "string");
    if (!status.joined || !sound || !PHASES.includes(status.phase)) throw new RangeError("no status to show");
    return status;
  }
  return board.get("/status", MAX_REPORT_SIZE, read, signal);
}

/** Returns how far each mixer that answers says it is with its present step, from 0 to 1. */
export async function readMixers(board: Board, signal: AbortSignal): Promise<Map<number, number>> {
  const progress = new Map<number, number>();
  await Promise.allSettled(
    [...board.urls("mixer")].map(async ([mixer, url]) => {
      const report = parseJson(await call(`${url}/status`, 2 ** 20, signal)) as { progress: number };
      if (report.progress >= 0 && report.progress <= 1) progress.set(mixer, report.progress);
    }),
  );
  return progress;
}

/** Returns the result whose digest is in the log's result entry. */
export async function readResult(board: Board, signal: AbortSignal): Promise<Result> {
  const { election } = board;
  const { count } = await board.entries(
    ["result"],
    (all) => parseEntry(election, at(all, 0)) as Entry<"result">,
    signal,
  );
  function read(body: Uint8Array) {
    const result = parseJson(body) as Result;
    // The digest leaves out who moved at each stage, so those numbers are at least held to the options.
    const sound = election.layout.contests.every(({ options }, i) =>
      at(result.contests, i).stages.every(
        (stage) =>
          Object.keys(stage.votes).every((key, place) => Number(key) === place + 1 && place < options) &&
          [stage.surplus ?? 1, stage.excluded ?? 1, ...(stage.elected ?? [])].every((option) => option in stage.votes),
      ),
    );
    if (!sound || !equalBytes(resultDigest(result), count)) throw new RangeError("not the result that was signed");
    return result;
  }
  return board.get("/result", MAX_REPORT_SIZE, read, signal);
}

/** A replica's own account of how the election stands. */
import type { Board } from "../client/board.ts";
import { parseJson } from "../client/nodes.ts";

export const MAX_REPORT_SIZE = 16 * 2 ** 20;

export const PHASES = ["unstarted", "setup", "approved", "voting", "closing", "mixing", "final"] as const;

export interface Turnout {
  readonly time: number;
  readonly ballots: number;
}

interface MixerStatus {
  readonly stage: string;
  readonly rejected?: readonly string[];
  readonly activity?: string;
  readonly progress?: number;
}

/** The fields of a replica's `GET /status` that the page shows. Nothing proves them. */
export interface Status {
  readonly joined: boolean;
  readonly phase: (typeof PHASES)[number];
  readonly size: number;
  readonly members: number;
  readonly claims: number;
  readonly ballots: number;
  /** The number of ballots beyond their class's claims, each of which proves that credentials were forged. */
  readonly excess?: number;
  readonly deadline: number;
  readonly turnout: readonly Turnout[] | null;
  /** Whether an outage keeps the poll open past its deadline, and whether the officer has given up waiting for it. */
  readonly held_open?: boolean;
  readonly ended?: boolean;
  readonly issuers?: readonly { readonly up: boolean }[];
  readonly intakes?: readonly { readonly up: boolean }[];
  readonly mixers: readonly MixerStatus[];
  readonly waiting_for: readonly { readonly party: string }[] | null;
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

/** A replica's own account of how the election stands. */
import type { Board } from "../client/board.ts";
import { NoAnswer, parseJson, within } from "../client/nodes.ts";
import type { Poll } from "../client/poll.ts";
import { LAST_CALL_MS } from "../client/timings.ts";

export const MAX_REPORT_SIZE = 16 * 2 ** 20;

/** A replica that drips its answer could otherwise keep old figures on the page as if they were fresh. */
export const REPORT_MS = 20_000;

export const PHASES = ["unstarted", "setup", "approved", "voting", "closing", "mixing", "final"] as const;

export interface Turnout {
  readonly time: number;
  readonly ballots: number;
}

interface MixerStatus {
  readonly up?: boolean;
  readonly stage: string;
  readonly rejected?: readonly string[];
  readonly progress?: number;
}

/** The fields of a replica's `GET /status` that the page shows. Nothing proves them. */
export interface Status {
  readonly joined: boolean;
  /** The number of the replica that it follows, or 0. */
  readonly leader?: number;
  readonly phase: (typeof PHASES)[number];
  readonly size: number;
  readonly members: number;
  readonly claims: number;
  readonly ballots: number;
  readonly on_paper?: number;
  /** The claims after the last call, by the issuer that stamped them. */
  readonly stamped_claims?: readonly number[];
  /** Whether decryption waits for an unseal entry. */
  readonly sealed?: boolean;
  /** When the paper ballots that are still owed are given up. */
  readonly papers_by?: number;
  /** The number of ballots beyond their class's claims, each of which proves that credentials were forged. */
  readonly excess?: number;
  readonly deadline: number;
  readonly turnout: readonly Turnout[] | null;
  /** Whether any member could finish voting now. If not, though the poll is open, `outage` says what is missing. */
  readonly can_vote?: boolean;
  readonly outage?: readonly string[];
  /** Whether ballots are being saved despite the outage, as in an overload. */
  readonly still_casting?: boolean;
  /** Why an outage keeps the poll open past its deadline, and whether the officer has given up waiting for it. */
  readonly held_for?: "outage" | "grace" | "backlog";
  readonly ended?: boolean;
  /** When claims, and then ballots, really stopped. A replica that was away does not know. */
  readonly last_call_at?: number;
  readonly closed_at?: number;
  readonly issuers?: readonly { readonly up: boolean }[];
  readonly intakes?: readonly { readonly up: boolean }[];
  readonly mixers: readonly MixerStatus[];
  readonly waiting_for: readonly { readonly party: string }[] | null;
}

/** Issuers and intake nodes fail their probes while the board gives no receipts, even those that are running. */
export const isBoardOut = ({ outage = [] }: Status) => outage.includes("board") || outage.includes("mixers");

/** Tells whether the officer has stopped the poll. It stays in its phase of voting until the last call. */
export const isStopped = ({ deadline, phase }: Status, poll?: Poll) =>
  !!poll?.stopped || (deadline === 0 && PHASES.indexOf(phase) >= PHASES.indexOf("voting"));

/** A poll with no outage keeps to its times within this many seconds. */
const PUNCTUAL = 10;

/**
 * Tells whether the last call came later than it does with no outage. Its time is 0 if it is not known. The close's
 * time shows nothing, since any member who is still voting puts that off.
 */
export function ranOver(deadline: number, lastCall: number) {
  return deadline > 0 && lastCall > deadline + LAST_CALL_MS / 1000 + PUNCTUAL;
}

/** A replica that is cut off from the others reports an outage that may be only its own, or an old phase, so its word comes last. */
export async function readStatus(board: Board, signal: AbortSignal): Promise<Status> {
  let cutOff: Status | undefined;
  function read(body: Uint8Array) {
    const status = parseJson(body) as Status;
    const { size, members, claims, ballots, deadline, turnout, mixers, waiting_for, outage = [] } = status;
    const times = [deadline, status.last_call_at ?? 0, status.closed_at ?? 0, status.papers_by ?? 0];
    const numbers = [
      size,
      members,
      claims,
      ballots,
      status.on_paper ?? 0,
      ...(status.stamped_claims ?? []),
      ...times,
      ...(turnout ?? []).flatMap((p) => [p.time, p.ballots]),
    ];
    const texts = [...mixers.map(({ stage }) => stage), ...(waiting_for ?? []).map(({ party }) => party)];
    const sound = numbers.every(Number.isSafeInteger) && texts.every((text) => typeof text === "string");
    const drawable = mixers.every(
      ({ rejected = [], progress = 0 }) => Array.isArray(rejected) && Number.isFinite(progress),
    );
    if (!status.joined || !sound || !drawable || !Array.isArray(outage) || !PHASES.includes(status.phase))
      throw new RangeError("no status to show");
    if (!outage.includes("board") && (status.leader !== 0 || status.phase === "final")) return status;
    cutOff = status;
    throw new NoAnswer("the replica hears too few others");
  }
  try {
    return await within(REPORT_MS, signal, (signal) => board.get("/status", MAX_REPORT_SIZE, read, signal));
  } catch (error) {
    if (cutOff) return cutOff;
    throw error;
  }
}

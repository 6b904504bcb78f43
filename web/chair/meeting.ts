/** A meeting as the chair's desk gives it. internal/standing/chairpage has the other side of each call. */
import { useState } from "preact/hooks";
import { sleep } from "../client/nodes.ts";
import { useTask } from "../ui/watch.ts";

export type Rule = "motion" | "approval" | "scottish-stv" | "meek" | "ers97";

/** A contest as the chair writes it. */
export interface Question {
  readonly rule: Rule;
  readonly title: string;
  readonly text?: string;
  readonly majority?: string;
  readonly quorum?: string;
  readonly seats?: number;
  readonly candidates?: readonly string[];
  /** The ids of those that may vote, unless all may. */
  readonly classes?: readonly string[];
}

export interface Total {
  readonly name: string;
  readonly votes: string;
  readonly won: boolean;
}

export interface Outcome {
  readonly summary: string;
  /** Says what the totals are, unless they are simply the votes. */
  readonly caption?: string;
  readonly totals: readonly Total[];
  readonly notes: readonly string[] | null;
  /** Those whom a run-off would be between. */
  readonly run_off?: readonly string[];
}

export interface Contest extends Question {
  /** The titles of its `classes`. */
  readonly voters?: readonly string[];
  /** How many of its electorate are present, and how many its quorum needs. */
  readonly present: number;
  readonly needed?: number;
  readonly outcome?: Outcome;
}

export type Stage = "preparing" | "prepared" | "open" | "counting" | "verified" | "void" | "wrong";

export interface Round {
  readonly number: number;
  readonly stage: Stage;
  /** It has opened, or did so before it ended. */
  readonly put: boolean;
  /** When the desk saw it open, or 0. */
  readonly put_at: number;
  readonly contests: readonly Contest[];
  readonly omitted?: readonly string[];
  readonly members: number;
  readonly claims: number;
  readonly ballots: number;
  /** The end of the countdown, in milliseconds by the desk's clock. */
  readonly closes_at?: number;
  readonly can_vote: boolean;
  readonly waiting?: string;
  readonly thin?: readonly string[];
  readonly reason?: string;
}

export interface Group {
  readonly name: string;
  readonly lost: boolean;
  readonly omitted: boolean;
  readonly may_omit: boolean;
}

export interface Meeting {
  readonly title: string;
  readonly fingerprint: string;
  readonly insecure: boolean;
  readonly classes?: readonly { readonly id: string; readonly title: string }[];
  readonly groups: readonly Group[];
  readonly rounds?: readonly Round[];
  readonly adjourned: boolean;
}

interface Orders {
  prepare: { questions: readonly Question[] };
  put: { questions: readonly Question[] } | { number: number };
  close: { number: number; seconds: number };
  "keep-open": { number: number };
  void: { number: number; reason: string };
  omit: { group: string };
  include: { group: string };
  adjourn: Record<string, never>;
}

async function call(path: string, init: RequestInit): Promise<Response> {
  const response = await fetch(path, init).catch((cause: unknown) => {
    throw new Error("The desk does not answer.", { cause });
  });
  if (!response.ok) throw new Error(await response.text());
  return response;
}

export async function order<Name extends keyof Orders>(name: Name, given: Orders[Name]): Promise<void> {
  await call(name, { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(given) });
}

export const explain = (error: unknown) =>
  (error instanceof Error ? error.message : String(error)).replace(/^./gm, (first) => first.toUpperCase());

/** The desk holds a request for 20 seconds at most. */
const SILENCE_MS = 25_000;
const RETRY_MS = 1000;

export interface Followed {
  readonly meeting?: Meeting;
  /** How far the desk's clock is ahead of this one, in milliseconds. */
  readonly ahead: number;
  /** Why `meeting` may be out of date. */
  readonly failure?: string;
}

/** Follows the meeting. The desk answers each request as soon as anything has changed. */
export function useMeeting(): Followed {
  const [followed, setFollowed] = useState<Followed>({ ahead: 0 });
  const fail = (error: unknown) => setFollowed((before) => ({ ...before, failure: explain(error) }));
  async function follow(life: AbortSignal) {
    for (let seen = ""; !life.aborted;) {
      try {
        const response = await call(`state?after=${seen}`, { signal: AbortSignal.timeout(SILENCE_MS) });
        const ahead = Number(response.headers.get("Hustings-Time")) - Date.now();
        setFollowed({ meeting: (await response.json()) as Meeting, ahead });
        seen = response.headers.get("Hustings-State") ?? "";
      } catch (error) {
        fail(error);
        seen = "";
        await sleep(RETRY_MS, life);
      }
    }
  }
  useTask(follow, fail, []);
  return followed;
}

export const hasEnded = ({ stage }: Round) => stage === "verified" || stage === "void" || stage === "wrong";

/** The votes that have been put, the latest first. */
export const putRounds = ({ rounds = [] }: Meeting) =>
  rounds.filter(({ put }) => put).sort((a, b) => b.put_at - a.put_at || b.number - a.number);

export const figure = (n: number | string) => Number(n).toLocaleString("en", { maximumFractionDigits: 2 });

export const listed = (names: readonly string[]) => new Intl.ListFormat("en-GB").format(names);

export const STAGES: Readonly<Record<Stage, string>> = {
  preparing: "Being prepared",
  prepared: "Prepared",
  open: "Voting is open",
  counting: "Being counted and checked",
  verified: "Result verified",
  void: "Void",
  wrong: "Failed its check",
};

function kindOf({ rule, majority, seats = 1 }: Question): string {
  if (rule === "motion") return majority ? `A motion that needs a majority of ${majority}` : "A motion";
  const places = seats === 1 ? "one place" : `${seats} places`;
  return rule === "approval" ? `An election to ${places}, by most marks` : `An election to ${places}, by ranking`;
}

/** Says how a contest is decided, and by whom. */
export const describe = (contest: Contest) =>
  kindOf(contest) + (contest.voters ? `, for ${listed(contest.voters)} only` : "");

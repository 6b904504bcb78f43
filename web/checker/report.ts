import type { SuiteName } from "../protocol/suite.ts";
import type { Margin } from "../protocol/margin.ts";
import type { Result } from "../protocol/result.ts";
import type { Phase } from "./log.ts";

export interface Finding {
  /** The check's number in docs/specification. */
  readonly check: string;
  /** Who is at fault, such as `publisher`, `board` or `mixer:3`. Several are joined by commas. */
  readonly party: string;
  readonly message: string;
}

export interface Progress {
  readonly step: "download" | "log" | "shuffles" | "decryptions" | "count";
  readonly done: number;
  readonly total: number;
}

export interface Extension {
  readonly entry: number;
  readonly closes: number;
  readonly cause: "officer" | "outage" | "entrance";
  /** The break that led to it, unless the officer made it. */
  readonly from?: number;
  readonly until?: number;
}

/** What a check found, as plain JSON. A failed check leaves out what it did not reach. */
export interface Report {
  /** `unfinished` shows nothing wrong: no source supplied some file, or the election has no result yet. */
  verdict: "verified" | "wrong" | "unfinished";
  /** The check that failed. */
  failure?: Finding;
  /** Why the check could not go on, if no check failed. */
  error?: string;
  /** Shuffles and decryptions that were set aside, in log order. They do not fail the record. */
  rejected: (Finding & { readonly entry: number })[];
  election?: {
    readonly id: string;
    readonly fingerprint: string;
    readonly title: string;
    readonly suite: SuiteName;
    readonly groups: string;
    readonly insecure: boolean;
  };
  log?: {
    readonly entries: number;
    readonly phase: Phase;
    readonly claims: number;
    readonly ballots: number;
    readonly unusedCredentials: number;
    /** The number of ballots with a ciphertext that starts with the same element as an earlier one. */
    readonly repeatedRandomness: number;
    /** Each time that an operator went on from a log that may have lacked saved ballots. */
    readonly risks: readonly { party: string; kind: string; at: number; entries: number }[];
    /** Each move of the closing time, with its cause. Times are in seconds since 1970. */
    readonly extensions: readonly Extension[];
    /** The claims after the last call, for each issuer that stamped any. */
    readonly stamped_claims: readonly { party: string; group: string; claims: number }[];
  };
  /** For each stack, the authors of its valid chain, in order. */
  chains?: readonly (readonly string[])[];
  /** The number of links that have passed alone. */
  links_checked?: number;
  /** The others, which have passed only as half of a pair, with the state of the list between the partners. */
  paired?: readonly { readonly party: string; readonly box: number; readonly list: "false" | "missing" }[];
  /** The seed of the lots, and the count. Only a verified record has them. */
  seed?: string;
  result?: Result;
  margins?: Readonly<Record<string, Margin>>;
  /** A meeting's rounds, as far as the check came. The first has the number 1. */
  rounds?: Report[];
  /** A round has its contests' titles by id, and the groups that it went without. */
  round?: {
    readonly number: number;
    readonly titles: Readonly<Record<string, string>>;
    readonly omitted: readonly string[];
  };
  /** A round that was given up has this in place of a result. A mixer may know the outcome if shares may have left. */
  void?: { readonly reason: string; readonly shares_may_have_left: boolean };
}

/** When a poll is postponed, has its last call, and closes (closing.md). All times here are in milliseconds. */
import type { Entry } from "../protocol/entry.ts";
import { demand } from "../protocol/failure.ts";
import { at, majority } from "../protocol/lists.ts";
import { LAST_TIME, type Election } from "../protocol/manifest.ts";
import { ALLOWANCE } from "../protocol/stamp.ts";

const SECOND = 1000;
const GAP = 5 * SECOND;
const QUIET = 70 * SECOND;
const HOUR = 3600 * SECOND;
const HEAD_START = 30 * SECOND;
const SLACK = ALLOWANCE * SECOND;

/** Follows one fact through the reports. */
class Evidence {
  known = 0;
  private last = { from: 0, until: 0 };
  private readonly latest: number[];

  constructor(replicas: number) {
    this.latest = Array<number>(replicas).fill(0);
  }

  note(replica: number, time: number): void {
    this.latest[replica] = time;
    const falling = this.latest.toSorted((a, b) => b - a);
    const known = Math.max(this.known, at(falling, majority(falling.length) - 1));
    if (known - this.known > GAP) this.last = { from: this.known, until: known };
    this.known = known;
  }

  lastBreak(now: number): { from: number; until: number } {
    return now - this.known > GAP ? { from: this.known, until: now } : this.last;
  }
}

const unbroken = (from: number, until: number) => (until - from > GAP ? 0 : until - from);
const seconds = (time: number) => Math.floor(time / SECOND);

export type Postponement = Pick<Entry<"postpone">, "deadline" | "cause" | "from" | "until">;

/** The numbers of claims and ballots so far. */
export interface Turnout {
  readonly claims: number;
  readonly ballots: number;
}

export class Timetable {
  private readonly facts: Record<"clock" | "open" | "works" | "empty" | "fresh", Evidence>;
  private readonly grace: number;
  private readonly wait: number;
  private ahead: number[];
  private announced = 0;
  private closing = 0;
  private budget = 0;
  private pending?: Postponement | "last-call";
  private called = false;
  private stopped = false;
  private ended = false;
  private graceFrom = 0;
  private served = 0;
  private entries = 0;
  private active = 0;

  constructor(private readonly election: Election) {
    const none = () => new Evidence(election.cards.board.length);
    this.facts = { clock: none(), open: none(), works: none(), empty: none(), fresh: none() };
    this.ahead = election.cards.board.map(() => 0);
    this.grace = election.manifest.grace_seconds * SECOND;
    this.wait = Math.max(this.grace, QUIET);
    this.extend(election.manifest.closes);
  }

  /** The closing time in seconds, which a stop does not change. */
  get closingTime(): number {
    return this.closing / SECOND;
  }

  get takesChanges(): boolean {
    return !this.called && !this.stopped && !this.ended && this.facts.clock.known < this.closing;
  }

  private get now(): number {
    return Math.max(this.facts.open.known, this.facts.works.known);
  }

  extend(deadline: number): void {
    this.announced = this.closing = deadline * SECOND;
    this.budget = (this.election.manifest.max_delay_seconds ?? 3600) * SECOND;
    this.called = this.ended = false;
    this.pending = undefined;
  }

  stop(): void {
    this.stopped = true;
    this.facts.empty = new Evidence(this.ahead.length);
  }

  end(): void {
    this.ended = true;
  }

  report({ party, at: time, facts }: Entry<"report">, { claims, ballots }: Turnout): void {
    demand(at(this.ahead, party) < 1000, "W4", "the replica is too many reports ahead of the others");
    const { clock } = this.facts;
    const [clockBefore, before] = [clock.known, this.now];
    for (const fact of ["clock" as const, ...facts]) this.facts[fact].note(party, time);
    this.ahead[party] = at(this.ahead, party) + 1;
    if (seconds(clock.known) > seconds(clockBefore)) this.ahead = this.ahead.map((each) => Math.max(0, each - 2));
    const { now } = this;
    this.served += unbroken(clockBefore, clock.known);
    if (!this.called && now > this.announced) this.budget -= unbroken(before, now);
    if (this.called && this.graceFrom === 0 && now > before) this.graceFrom = now;
    if (claims + ballots !== this.entries) [this.entries, this.active] = [claims + ballots, now];
    this.decide();
  }

  /** Returns the step that the reports call for. */
  due(turnout: Turnout): Postponement | "last-call" | "close" | undefined {
    if (this.called) return this.closeIsDue(turnout) ? "close" : undefined;
    return this.dueBeforeLastCall;
  }

  private get dueBeforeLastCall() {
    return this.stopped || this.ended ? "last-call" : this.pending;
  }

  postpone(entry: Postponement): void {
    const due = this.dueBeforeLastCall;
    const fields = ["deadline", "cause", "from", "until"] as const;
    const same = typeof due === "object" && fields.every((field) => due[field] === entry[field]);
    demand(same, "W5", "the reports do not call for this postponement");
    this.closing = entry.deadline * SECOND;
    this.pending = undefined;
    this.decide();
  }

  lastCall(): void {
    this.called = true;
    this.served = 0;
    this.graceFrom = this.stopped ? 0 : this.now;
  }

  private closeIsDue({ claims, ballots }: Turnout): boolean {
    const { empty, works } = this.facts;
    const nobodyLeft = this.stopped ? empty.known > 0 : empty.known >= this.closing + SLACK;
    if ((nobodyLeft && ballots >= claims) || (this.ended && this.served >= this.grace)) return true;
    if (this.graceFrom === 0) return false;
    const since = (time: number) => works.known - Math.max(time, works.lastBreak(this.now).until);
    const run = since(this.graceFrom + (this.stopped ? SLACK : 0));
    const still = claims + ballots === this.entries && since(this.active) >= QUIET;
    return run >= this.grace + (still ? 0 : HOUR);
  }

  private decide(): void {
    const { now, closing, budget, wait } = this;
    const { open, works, fresh } = this.facts;
    if (this.called || this.pending || now < closing + SLACK) return;
    const last = open.lastBreak(now);
    const until = last.until <= fresh.known && last.until < closing ? 0 : last.until;
    const owed = Math.min(until + wait, now + budget, LAST_TIME * SECOND);
    if (owed > closing && budget > 0) {
      const from = Math.max(last.from, Math.min(until, this.announced - wait - HEAD_START));
      const cause = works.lastBreak(now).until > from + GAP ? "outage" : "entrance";
      this.pending = { deadline: Math.ceil(owed / SECOND), cause, from: seconds(from), until: seconds(until) };
    } else if (budget <= 0 || open.known >= closing + SLACK) {
      this.pending = "last-call";
    }
  }
}

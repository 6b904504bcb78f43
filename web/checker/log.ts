/** Which entry may follow which (log.md). An entry that is refused changes nothing. */
import { hex } from "../protocol/bytes.ts";
import { kindNumber, parseEntry, verifySignatures, type Entry, type Kind, type Logged } from "../protocol/entry.ts";
import { demand, Failure } from "../protocol/failure.ts";
import { LAST_TIME, type Election } from "../protocol/manifest.ts";
import { at } from "../protocol/lists.ts";
import { hasStamps, isTimely } from "../protocol/stamp.ts";
import { Ceremony } from "./ceremony.ts";
import { Escrow } from "./escrow.ts";
import { Mix } from "./mix.ts";
import { Poll, type VoteChecker } from "./poll.ts";
import { Roll } from "./roll.ts";
import { Rounds, Voiding } from "./rounds.ts";
import { Seal } from "./seal.ts";
import { Timetable } from "./timetable.ts";
import { Wording } from "./wording.ts";

export type Phase = "unstarted" | "setup" | "approved" | "voting" | "closing" | "mixing" | "final";

interface Rule<E> {
  /** The phases in which the kind may stand (L3). */
  readonly phases: readonly Phase[];
  /** Those of version 1, where they differ. */
  readonly oldPhases?: readonly Phase[];
  readonly begins?: Phase;
  /** What no two entries of the kind may share (L2). Without it, that is the author. */
  readonly uniqueKey?: (entry: E) => (number | string)[];
  /** Makes the kind's own checks, and only then changes the log's state. */
  readonly apply?: (log: Log, entry: Logged<E>) => void;
}

const SETUP = ["setup"] as const;
const UNTIL_OPEN = ["setup", "approved"] as const;
const UNTIL_LAST_CALL = ["setup", "approved", "voting"] as const;
const UNTIL_CLOSE = [...UNTIL_LAST_CALL, "closing"] as const;
const AFTER_APPROVAL = ["approved", "voting"] as const;
const MIXING = ["mixing"] as const;

const inBox = (e: { party: number; box: number }) => [e.party, e.box];
const numbered = (e: { party: number; box: number; number: number }) => [...inBox(e), e.number];
const forClass = (e: { party: number; class: number }) => [e.party, e.class];
const forDeadline = (e: { deadline: number }) => [e.deadline];

const holderDecryption: Rule<Entry<"holder-decryption" | "custodian-decryption">> = {
  phases: MIXING,
  uniqueKey: (e) => [...numbered(e), e.lost],
  apply: (log, e) => log.mix.decryption(e),
};

type Risk = Entry<"replica-risk" | "issuer-risk">;

const risk: Rule<Risk> = {
  phases: [...UNTIL_CLOSE, "mixing"],
  uniqueKey: (e) => [e.party, e.cause, e.at, e.entries],
  apply({ risks }, entry) {
    const own = risks.filter(
      ({ role, party, cause }) => role === entry.role && party === entry.party && cause === entry.cause,
    );
    demand(own.length < 64, "L34", "the node has logged too many risks");
    risks.push(entry);
  },
};

function approve({ ceremony, roll, escrow }: Log, entry: Entry<"approve">): void {
  demand(ceremony.complete, "L10", "a key or a backup is missing");
  demand(roll.ready, "L10", "the registrars' lists are empty, or differ in length");
  demand(escrow.ready, "E7", "a mixer or custodian has no hold");
  roll.approve(entry);
}

function claim(log: Log, entry: Logged<Entry<"claim">>): void {
  const late = log.phase === "closing";
  const { stamp } = entry;
  const early = log.election.manifest.round && (log.phase === "setup" || log.phase === "approved");
  demand(!early, "L3", "no claim may stand before a round's opening");
  demand(!late || hasStamps(log.election), "L3", "no claim may stand in the phase closing");
  demand(!late || (stamp && isTimely(stamp, log.timetable.closingTime)), "W1", "the claim has no timely stamp");
  log.poll.claim(entry, log.wording.changesFor(log.election, entry.class));
  if (late && stamp) log.stampedClaims[stamp.issuer] = at(log.stampedClaims, stamp.issuer) + 1;
}

function extend(log: Log, entry: Logged<Entry<"extend">>): void {
  const { deadline } = entry;
  demand(log.deadline !== 0, "L22", "the poll has been stopped");
  demand(deadline > log.deadline && deadline <= LAST_TIME, "L22", "the deadline is not a later one");
  if (log.phase === "closing") [log.phase, log.poll.reopened] = ["voting", log.deadline];
  log.deadline = deadline;
  log.timetable.extend(deadline);
  log.extensions.push(entry);
}

function postpone(log: Log, entry: Logged<Entry<"postpone">>): void {
  log.timetable.postpone(entry);
  log.deadline = entry.deadline;
  log.extensions.push(entry);
}

function stop(log: Log): void {
  demand(log.election.manifest.closes_by_hand, "L23", "the manifest allows no stop");
  log.deadline = 0;
  log.timetable.stop();
}

function matchDeadline(log: Log, { deadline }: Entry<"end" | "replica-end" | "last-call" | "close">): void {
  demand(deadline === log.deadline, "L24", "the deadline is not the current one");
}

function demandDue(log: Log, entry: Entry<"last-call" | "close">, check: string): void {
  matchDeadline(log, entry);
  const due = !hasStamps(log.election) || log.timetable.due(log.poll.totals) === entry.kind;
  demand(due, check, `the reports do not call for a ${entry.kind}`);
}

function lastCall(log: Log, entry: Entry<"last-call">): void {
  demandDue(log, entry, "W6");
  log.timetable.lastCall();
}

function end(log: Log, entry: Entry<"end" | "replica-end">): void {
  matchDeadline(log, entry);
  log.timetable.end();
}

/** Makes check O13, and returns the rest of the rules on changes. */
function changing({ election, timetable, wording }: Log): Wording {
  demand(!election.rules.changesEndWithPoll || timetable.takesChanges, "O13", "the time for changes is over");
  return wording;
}

function correct(log: Log, entry: Entry<"correct">): void {
  const { rules, manifest } = log.election;
  const wording = changing(log);
  const { claims, ballots } = log.poll.totals;
  const fixed = rules.fixedMotions && claims + ballots > 0 && manifest.contests[entry.contest]?.rule === "motion";
  demand(!fixed, "O14", "members have used their codes under the motion's present words");
  wording.correct(entry, needsConsent(log));
}

/** Tells whether a withdrawal or correction needs every registrar. From the opening on, a ballot may be on its way. */
function needsConsent({ election, phase, poll }: Log): boolean {
  if (election.rules.consentFromOpening) return phase === "voting" || phase === "closing";
  return election.rules.consent && poll.hasBallots;
}

function result(log: Log, entry: Entry<"result">): void {
  demand(log.poll.excess === undefined, "C8", "the log has more ballots than claims");
  log.result = entry;
}

function close(log: Log, entry: Entry<"close">): void {
  demandDue(log, entry, "W7");
  log.mix.close();
}

const papers: Rule<Entry<"papers" | "registrar-papers">> = {
  phases: MIXING,
  uniqueKey: (e) => [hex(e.next.subarray(0, 24))],
  apply: (log, e) => log.seal.papers(e),
};

const RULES: { readonly [K in Kind]: Rule<Entry<K>> } = {
  start: { phases: ["unstarted"], begins: "setup" },
  deal: { phases: SETUP, uniqueKey: forClass, apply: (log, e) => log.ceremony.deal(e) },
  confirm: { phases: SETUP, uniqueKey: forClass, apply: (log, e) => log.ceremony.confirm(e) },
  "batch-deal": { phases: SETUP, uniqueKey: (e) => [e.party, e.batch], apply: (log, e) => log.ceremony.table.deal(e) },
  "public-shares": {
    phases: SETUP,
    uniqueKey: (e) => [e.party, e.batch],
    apply: (log, e) => log.ceremony.table.publish(e),
  },
  "table-confirm": { phases: SETUP, apply: (log, e) => log.ceremony.confirmTable(e) },
  "mixer-key": { phases: SETUP, apply: (log, e) => log.ceremony.mixerKey(e) },
  backup: { phases: SETUP, apply: (log, e) => log.ceremony.backup(e) },
  roll: {
    phases: UNTIL_LAST_CALL,
    oldPhases: UNTIL_OPEN,
    uniqueKey: (e) => [e.party, e.first],
    apply: (log, e) => log.roll.extend(e),
  },
  strike: { phases: SETUP, oldPhases: UNTIL_OPEN, uniqueKey: (e) => [e.slot], apply: (log, e) => log.roll.strike(e) },
  reissue: {
    phases: UNTIL_LAST_CALL,
    uniqueKey: (e) => [e.party, e.slot, e.version],
    apply: (log, e) => log.roll.reissue(e),
  },
  approve: { phases: SETUP, begins: "approved", apply: approve },
  open: { phases: ["approved"], begins: "voting" },
  claim: { phases: UNTIL_CLOSE, uniqueKey: (e) => [e.slot], apply: claim },
  ballot: {
    phases: ["voting", "closing"],
    uniqueKey: (e) => [hex(e.credential)],
    apply: (log, e) => log.poll.ballot(e),
  },
  extend: { phases: UNTIL_CLOSE, oldPhases: UNTIL_LAST_CALL, uniqueKey: forDeadline, apply: extend },
  stop: { phases: ["voting"], apply: stop },
  "last-call": { phases: ["voting"], begins: "closing", uniqueKey: forDeadline, apply: lastCall },
  close: { phases: ["closing"], begins: "mixing", apply: close },
  attempt: { phases: MIXING, uniqueKey: numbered, apply: (log, e) => log.mix.attempt(e) },
  completion: { phases: MIXING, uniqueKey: numbered, apply: (log, e) => log.mix.completion(e) },
  abandon: { phases: MIXING, uniqueKey: numbered, apply: (log, e) => log.mix.abandon(e) },
  move: { phases: MIXING, uniqueKey: (e) => [e.party, e.target, e.round], apply: (log, e) => log.mix.move(e) },
  decryption: { phases: MIXING, uniqueKey: numbered, apply: (log, e) => log.mix.decryption(e) },
  result: { phases: MIXING, begins: "final", apply: result },
  escrow: {
    phases: SETUP,
    uniqueKey: (e) => [e.party, e.element],
    apply: (log, e) => log.escrow.deposit(e, log.ceremony.mixerKeys.get(e.party)),
  },
  "mixer-hold": { phases: SETUP, apply: (log) => log.escrow.hold() },
  "custodian-hold": { phases: SETUP, apply: (log) => log.escrow.hold() },
  "stand-in": { phases: MIXING, uniqueKey: (e) => [e.party, e.target], apply: (log, e) => log.mix.standIn(e) },
  "stand-in-shuffle": { phases: MIXING, uniqueKey: numbered, apply: (log, e) => log.mix.standInShuffle(e) },
  "holder-decryption": holderDecryption,
  "custodian-decryption": holderDecryption,
  removal: { phases: AFTER_APPROVAL, uniqueKey: (e) => [e.party, e.slot], apply: (log, e) => log.roll.removal(e) },
  amend: {
    phases: AFTER_APPROVAL,
    uniqueKey: (e) => [hex(e.roll.subarray(0, 24))],
    apply: (log, e) => log.roll.amend(e),
  },
  withdraw: {
    phases: UNTIL_CLOSE,
    uniqueKey: (e) => [e.contest, e.candidate],
    apply: (log, e) => changing(log).withdraw(e, needsConsent(log)),
  },
  correct: { phases: UNTIL_CLOSE, uniqueKey: (e) => [e.number], apply: correct },
  consent: {
    phases: UNTIL_CLOSE,
    uniqueKey: (e) => [e.party, hex(e.change.subarray(0, 16))],
    apply: (log, e) => changing(log).consent(e),
  },
  delivery: {
    phases: UNTIL_LAST_CALL,
    uniqueKey: (e) => [e.party, e.number],
    apply: (log, e) => log.wording.delivery(e),
  },
  end: { phases: ["voting", "closing"], uniqueKey: forDeadline, apply: end },
  restart: { phases: [...UNTIL_CLOSE, "mixing"], uniqueKey: (e) => [e.epoch] },
  "shares-digest": { phases: MIXING, uniqueKey: inBox, apply: (log, e) => log.mix.sharesDigest(e) },
  slice: { phases: MIXING, uniqueKey: inBox, apply: (log, e) => log.mix.slice(e) },
  "slice-proof": { phases: MIXING, uniqueKey: inBox, apply: (log, e) => log.mix.sliceProof(e) },
  "middle-list": { phases: MIXING, uniqueKey: inBox, apply: (log, e) => log.mix.middleList(e) },
  image: {
    phases: UNTIL_LAST_CALL,
    uniqueKey: (e) => [hex(e.image.digest.subarray(0, 24))],
    apply: (log, e) => log.wording.image(e),
  },
  unseal: { phases: MIXING, apply: (log, e) => log.seal.unseal(e) },
  marks: { phases: MIXING, uniqueKey: (e) => [e.party, e.number], apply: (log, e) => log.seal.marks(e) },
  attest: { phases: MIXING, uniqueKey: (e) => [e.party, e.number], apply: (log, e) => log.seal.attest(e) },
  papers,
  "registrar-papers": papers,
  direction: {
    phases: [...AFTER_APPROVAL, "closing", "mixing"],
    uniqueKey: (e) => [e.contest],
    apply: (log, e) => log.seal.direction(e),
  },
  restore: {
    phases: [...AFTER_APPROVAL, "closing"],
    uniqueKey: (e) => [hex(e.salt)],
    apply: (log, e) => log.ceremony.restore(e),
  },
  "replica-risk": risk,
  "issuer-risk": risk,
  report: {
    phases: ["voting", "closing"],
    uniqueKey: (e) => [e.party, e.at],
    apply: (log, e) => log.timetable.report(e, log.poll.totals),
  },
  postpone: { phases: ["voting"], uniqueKey: forDeadline, apply: postpone },
  "replica-end": { phases: ["voting", "closing"], uniqueKey: forDeadline, apply: end },
  notice: { phases: ["voting"], uniqueKey: (e) => [e.number], apply: (log, e) => log.rounds.notice(e) },
  countdown: { phases: ["voting"], uniqueKey: (e) => [e.number, e.until], apply: (log, e) => log.rounds.countdown(e) },
  filed: { phases: ["voting"], uniqueKey: (e) => [e.party, e.number], apply: (log, e) => log.rounds.filed(e) },
  adjourn: { phases: ["voting"], begins: "final", apply: (log, e) => log.rounds.adjourn(e) },
  void: { phases: UNTIL_CLOSE, apply: (log, e) => log.voiding.void(e) },
  "void-request": { phases: MIXING, apply: (log, e) => log.voiding.request(e) },
  "replica-void": { phases: MIXING, apply: (log) => log.voiding.grant() },
};

export class Log {
  size = 0;
  phase: Phase = "unstarted";
  result?: Entry<"result">;
  readonly risks: Risk[] = [];
  readonly extensions: Logged<Entry<"extend" | "postpone">>[] = [];
  /** The claims after a last call, by the issuer that stamped them. */
  readonly stampedClaims: number[];
  readonly timetable: Timetable;
  readonly ceremony: Ceremony;
  readonly escrow: Escrow;
  readonly roll: Roll;
  readonly poll: Poll;
  readonly mix: Mix;
  readonly wording: Wording;
  readonly seal: Seal;
  readonly rounds: Rounds;
  readonly voiding = new Voiding();
  /** It is 0 after a stop, and only then. */
  deadline: number;
  private readonly takenKeys = new Set<string>();

  constructor(
    readonly election: Election,
    checkVote: VoteChecker,
  ) {
    this.ceremony = new Ceremony(election);
    this.escrow = new Escrow(election);
    this.roll = new Roll(election);
    this.poll = new Poll(election, this.ceremony, this.roll, checkVote);
    this.mix = new Mix(election, this.poll, this.escrow);
    this.wording = new Wording(election.manifest);
    this.seal = new Seal(election, this.roll);
    this.rounds = new Rounds(election, this.roll);
    this.timetable = new Timetable(election);
    this.stampedClaims = election.cards.issuer.map(() => 0);
    this.deadline = election.manifest.closes;
  }

  append(bytes: Uint8Array): Entry {
    try {
      const entry = parseEntry(this.election, bytes);
      const rule = RULES[entry.kind] as Rule<Entry>;
      const keyKind = entry.kind === "registrar-papers" ? "papers" : entry.kind;
      const taken = [keyKind, ...(rule.uniqueKey?.(entry) ?? [entry.party])].join();
      demand(!this.takenKeys.has(taken), "L2", `an earlier ${entry.kind} excludes it`);
      demand(this.voiding.reason === undefined, "V9", "the round is void");
      const phases = this.election.rules.changes ? rule.phases : (rule.oldPhases ?? rule.phases);
      demand(phases.includes(this.phase), "L3", `no ${entry.kind} may stand in the phase ${this.phase}`);
      verifySignatures(this.election, entry);
      const number = kindNumber(entry.kind);
      const needsCustodians = number >= kindNumber("escrow") && number <= kindNumber("custodian-decryption");
      demand(!needsCustodians || this.election.cards.custodian.length > 0, "E1", "the manifest names no custodians");
      this.seal.admit(entry.kind);
      rule.apply?.(this, { ...entry, index: this.size });
      this.takenKeys.add(taken);
      this.phase = rule.begins ?? this.phase;
      this.size++;
      return entry;
    } catch (error) {
      throw error instanceof Failure ? new Failure(error.check, `entry ${this.size}: ${error.message}`) : error;
    }
  }
}

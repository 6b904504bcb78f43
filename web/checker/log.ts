/** Which entry may follow which (log.md). An entry that is refused changes nothing. */
import { hex } from "../protocol/bytes.ts";
import { kindNumber, parseEntry, verifySignatures, type Entry, type Kind } from "../protocol/entry.ts";
import { demand, Failure } from "../protocol/failure.ts";
import { LAST_TIME, type Election } from "../protocol/manifest.ts";
import { Ceremony } from "./ceremony.ts";
import { Escrow } from "./escrow.ts";
import { Mix } from "./mix.ts";
import { EntryFailure, Poll } from "./poll.ts";
import { Roll } from "./roll.ts";

export type Phase = "unstarted" | "setup" | "approved" | "voting" | "closing" | "mixing" | "final";

interface Rule<E> {
  /** The phases in which the kind may stand (L3). */
  readonly phases: readonly Phase[];
  readonly begins?: Phase;
  /** What no two entries of the kind may share (L2). Without it, that is the author. */
  readonly turn?: (entry: E) => (number | string)[];
  /** Makes the kind's own checks, and only then changes the log's state. */
  readonly apply?: (log: Log, entry: E) => void;
}

const SETUP = ["setup"] as const;
const UNTIL_OPEN = ["setup", "approved"] as const;
const UNTIL_LAST_CALL = ["setup", "approved", "voting"] as const;
const MIXING = ["mixing"] as const;

const numbered = (e: { party: number; number: number }) => [e.party, e.number];

const holderDecryption: Rule<Entry<"holder-decryption" | "custodian-decryption">> = {
  phases: MIXING,
  turn: (e) => [e.party, e.lost, e.number],
  apply: (log, e) => log.mix.decryption(e, log.size),
};

function approve({ ceremony, roll, escrow }: Log): void {
  demand(ceremony.complete, "L10", "a key or a backup is missing");
  demand(roll.ready, "L10", "the registrars' lists are empty, or differ in length");
  demand(escrow.ready, "E7", "a mixer or custodian has no hold");
}

function extend(log: Log, { deadline }: Entry<"extend">): void {
  demand(log.deadline !== 0, "L22", "the poll has been stopped");
  demand(deadline > log.deadline && deadline <= LAST_TIME, "L22", "the deadline is not a later one");
  log.deadline = deadline;
}

function stop(log: Log): void {
  demand(log.election.manifest.closes_by_hand, "L23", "the manifest allows no stop");
  log.deadline = 0;
}

function matchDeadline(log: Log, { deadline }: Entry<"last-call" | "close">): void {
  demand(deadline === log.deadline, "L24", "the deadline is not the current one");
}

const RULES: { readonly [K in Kind]: Rule<Entry<K>> } = {
  start: { phases: ["unstarted"], begins: "setup" },
  deal: { phases: SETUP, apply: (log, e) => log.ceremony.deal(e) },
  confirm: { phases: SETUP, apply: (log, e) => log.ceremony.confirm(e) },
  "mixer-key": { phases: SETUP, apply: (log, e) => log.ceremony.mixerKey(e) },
  backup: { phases: SETUP, apply: (log, e) => log.ceremony.backup(e) },
  roll: { phases: UNTIL_OPEN, turn: (e) => [e.party, e.first], apply: (log, e) => log.roll.extend(e) },
  strike: { phases: UNTIL_OPEN, turn: (e) => [e.slot], apply: (log, e) => log.roll.strike(e) },
  reissue: {
    phases: UNTIL_LAST_CALL,
    turn: (e) => [e.party, e.slot, e.version],
    apply: (log, e) => log.roll.reissue(e),
  },
  approve: { phases: SETUP, begins: "approved", apply: approve },
  open: { phases: ["approved"], begins: "voting" },
  claim: { phases: UNTIL_LAST_CALL, turn: (e) => [e.slot], apply: (log, e) => log.poll.claim(e, log.size) },
  ballot: {
    phases: ["voting", "closing"],
    turn: (e) => [hex(e.credential)],
    apply: (log, e) => log.poll.ballot(e, log.size),
  },
  extend: { phases: UNTIL_LAST_CALL, turn: (e) => [e.deadline], apply: extend },
  stop: { phases: ["voting"], apply: stop },
  "last-call": { phases: ["voting"], begins: "closing", apply: matchDeadline },
  close: { phases: ["closing"], begins: "mixing", apply: matchDeadline },
  attempt: { phases: MIXING, turn: numbered, apply: (log, e) => log.mix.attempt(e) },
  completion: { phases: MIXING, turn: numbered, apply: (log, e) => log.mix.completion(e, log.size) },
  abandon: { phases: MIXING, turn: numbered, apply: (log, e) => log.mix.abandon(e) },
  move: { phases: MIXING, turn: (e) => [e.party, e.target, e.round], apply: (log, e) => log.mix.move(e, log.size) },
  decryption: { phases: MIXING, turn: numbered, apply: (log, e) => log.mix.decryption(e, log.size) },
  result: { phases: MIXING, begins: "final", apply: (log, e) => (log.result = e) },
  escrow: {
    phases: SETUP,
    turn: (e) => [e.party, e.element],
    apply: (log, e) => log.escrow.deposit(e, log.ceremony.mixerKeys.get(e.party)),
  },
  "mixer-hold": { phases: SETUP, apply: (log) => log.escrow.hold() },
  "custodian-hold": { phases: SETUP, apply: (log) => log.escrow.hold() },
  "stand-in": { phases: MIXING, turn: (e) => [e.party, e.target], apply: (log, e) => log.mix.standIn(e, log.size) },
  "stand-in-shuffle": { phases: MIXING, turn: numbered, apply: (log, e) => log.mix.standInShuffle(e, log.size) },
  "holder-decryption": holderDecryption,
  "custodian-decryption": holderDecryption,
};

export class Log {
  size = 0;
  phase: Phase = "unstarted";
  result?: Entry<"result">;
  readonly ceremony: Ceremony;
  readonly escrow: Escrow;
  readonly roll: Roll;
  readonly poll: Poll;
  readonly mix: Mix;
  /** It is 0 after a stop, and only then. */
  deadline: number;
  private readonly turns = new Set<string>();

  /**
   * The equations of up to `batchSize` − 1 claims and ballots may be unchecked until `poll.settle()`. With a size
   * above 1, a failure can thus be of an earlier entry, and the log is of no more use.
   */
  constructor(
    readonly election: Election,
    batchSize: number,
  ) {
    this.ceremony = new Ceremony(election);
    this.escrow = new Escrow(election);
    this.roll = new Roll(election);
    this.poll = new Poll(election, this.ceremony, this.roll, batchSize);
    this.mix = new Mix(election, this.poll, this.escrow);
    this.deadline = election.manifest.closes;
  }

  append(bytes: Uint8Array): Entry {
    try {
      const entry = parseEntry(this.election, bytes);
      const rule = RULES[entry.kind] as Rule<Entry>;
      const taken = [entry.kind, ...(rule.turn?.(entry) ?? [entry.party])].join();
      demand(!this.turns.has(taken), "L2", `an earlier ${entry.kind} has taken its turn`);
      demand(rule.phases.includes(this.phase), "L3", `no ${entry.kind} may stand in the phase ${this.phase}`);
      verifySignatures(this.election, entry);
      const needsCustodians = kindNumber(entry.kind) >= kindNumber("escrow");
      demand(!needsCustodians || this.election.cards.custodian.length > 0, "E1", "the manifest names no custodians");
      rule.apply?.(this, entry);
      this.turns.add(taken);
      this.phase = rule.begins ?? this.phase;
      this.size++;
      return entry;
    } catch (error) {
      const unplaced = error instanceof Failure && !(error instanceof EntryFailure);
      throw unplaced ? new EntryFailure(error.check, this.size, error.message) : error;
    }
  }
}

/** The rules on claims and ballots that depend on the log (L14, L15, L21, L31, L32, C5 and C8). votes.ts has the rest. */
import { hex, join } from "../protocol/bytes.ts";
import { byBox } from "../protocol/classes.ts";
import type { Entry, Logged } from "../protocol/entry.ts";
import { demand, required } from "../protocol/failure.ts";
import type { JointKeys } from "../protocol/keys.ts";
import { at, sum } from "../protocol/lists.ts";
import type { Election } from "../protocol/manifest.ts";
import type { Ceremony } from "./ceremony.ts";
import type { Roll } from "./roll.ts";
import type { Vote } from "./votes.ts";

/** Takes a vote whose cryptography is still to be checked. It may check it at once and throw, or keep it for later. */
export type VoteChecker = (keys: JointKeys, vote: Vote) => void;

export class Poll {
  /** Each box's ciphertexts, in log order. */
  readonly papers: Uint8Array[][];
  /** By class. */
  readonly turnout: { claims: number; ballots: number }[];
  /** The number in the log of the first ballot beyond its class's claims. */
  excess?: number;
  /** The number of ballots with a ciphertext that starts with the same element as an earlier one. */
  repeatedRandomness = 0;
  /** The deadline of the latest last call that an extension has followed, or 0. */
  reopened = 0;
  private readonly firstElements = new Set<string>();

  constructor(
    private readonly election: Election,
    private readonly ceremony: Ceremony,
    private readonly roll: Roll,
    private readonly checkVote: VoteChecker,
  ) {
    this.papers = election.boxes.map(() => []);
    this.turnout = election.classes.map(() => ({ claims: 0, ballots: 0 }));
  }

  get totals(): { claims: number; ballots: number } {
    const total = (field: "claims" | "ballots") => sum(this.turnout.map((each) => each[field]));
    return { claims: total("claims"), ballots: total("ballots") };
  }

  get hasBallots(): boolean {
    return this.turnout.some(({ ballots }) => ballots > 0);
  }

  /** `changes` is the number of withdrawals and corrections so far. */
  claim(entry: Logged<Entry<"claim">>, changes: number): void {
    const { slot, versions, index, body } = entry;
    const keys = this.keysOf(entry);
    demand(this.roll.has(slot), "L14", `slot ${slot} is not on the roll`);
    const current = this.roll.keys(slot);
    const upToDate = current.every(({ version }, i) => version === versions[i]);
    demand(upToDate, "L15", "a code is not the current one");
    demand(entry.class === this.roll.classOf(slot), "C5", "the roll gives the slot another class");
    const inTime = !this.election.rules.datedClaims || this.reopened === 0 || entry.deadline > this.reopened;
    demand(inTime, "L31", "the claim was made before the poll was extended");
    const whole = !this.election.rules.claimsNameChanges || entry.changes === changes;
    demand(whole, "L32", `the claim names ${entry.changes} withdrawals and corrections, and the log has ${changes}`);
    this.checkVote(keys, { index, entry: body.slice(), codeKeys: join(current.map(({ key }) => key)) });
    this.roll.claimed.add(slot);
    at(this.turnout, entry.class).claims++;
  }

  ballot(entry: Logged<Entry<"ballot">>): void {
    const { index, body, ciphertext } = entry;
    this.checkVote(this.keysOf(entry), { index, entry: body.slice(), codeKeys: new Uint8Array() });
    const turnout = at(this.turnout, entry.class);
    if (turnout.ballots >= turnout.claims) {
      demand(this.election.rules.keepsExcessBallots, "L21", "there would be more ballots than claims");
      this.excess ??= index;
    }
    turnout.ballots++;
    const own = at(this.election.classes, entry.class);
    const [rows, known] = [byBox(own, ciphertext), this.firstElements.size];
    for (const [i, row] of rows.entries()) {
      at(this.papers, at(own.boxes, i).index).push(row);
      this.firstElements.add(hex(row.subarray(0, 32)));
    }
    if (this.firstElements.size < known + rows.length) this.repeatedRandomness++;
  }

  private keysOf(entry: Entry<"claim" | "ballot">): JointKeys {
    return required(this.ceremony.keys?.[entry.class], "L14", "the keys are not ready");
  }
}

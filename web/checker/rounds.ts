/** The rules on the entries that only a meeting's log or a round's has (V5 to V11). */
import { hex } from "../protocol/bytes.ts";
import type { Entry } from "../protocol/entry.ts";
import { demand } from "../protocol/failure.ts";
import { majority } from "../protocol/lists.ts";
import { checkTheRest, isLine, type Election } from "../protocol/manifest.ts";
import { roundOf } from "../protocol/meeting.ts";
import { within } from "./fault.ts";
import type { Roll } from "./roll.ts";

const MOST_LIVE = 4;

/** What a meeting's log says of one round. */
export interface Noticed {
  readonly election: Election;
  /** Each replica's word so far. */
  readonly words: Entry<"filed">[];
  /** The word of a majority. The round is live until it has one. */
  filed?: Entry<"filed">;
}

const endingOf = ({ isVoid, size, root }: Entry<"filed">) => [isVoid, size, hex(root)].join();

/** A meeting's rounds. */
export class Rounds {
  readonly noticed: Noticed[] = [];

  constructor(
    private readonly meeting: Election,
    private readonly roll: Roll,
  ) {}

  notice(entry: Entry<"notice">): void {
    demand(entry.number === this.noticed.length + 1, "V5", `the number ${entry.number} is not the next`);
    demand(this.live < MOST_LIVE, "V5", `${MOST_LIVE} rounds are live`);
    const election = roundOf(this.meeting, entry, checkTheRest);
    within("V6", () => this.roll.checkFits(election));
    demand(election.manifest.round?.rolls.join() === this.roll.indexes.join(), "V6", "the notice names another roll");
    this.noticed.push({ election, words: [] });
  }

  countdown({ number }: Entry<"countdown">): void {
    this.liveRound(number);
  }

  filed(entry: Entry<"filed">): void {
    const round = this.liveRound(entry.number);
    round.words.push(entry);
    const alike = round.words.filter((word) => endingOf(word) === endingOf(entry));
    if (alike.length >= majority(this.meeting.cards.board.length)) round.filed = entry;
  }

  adjourn({ rounds }: Entry<"adjourn">): void {
    demand(rounds === this.noticed.length, "V8", `the meeting has ${this.noticed.length} rounds, not ${rounds}`);
    demand(this.live === 0, "V8", "a round is live");
  }

  private get live(): number {
    return this.noticed.filter(({ filed }) => !filed).length;
  }

  private liveRound(number: number): Noticed {
    const round = this.noticed[number - 1];
    demand(round && !round.filed, "V7", `round ${number} is not live`);
    return round;
  }
}

/** Whether a round has been given up. */
export class Voiding {
  /** The chair's reason, once the round is void. */
  reason?: string;
  private requested?: string;

  void(entry: Entry<"void">): void {
    this.reason = reasonIn(entry);
  }

  request(entry: Entry<"void-request">): void {
    this.requested = reasonIn(entry);
  }

  grant(): void {
    demand(this.requested !== undefined, "V11", "the chair has not asked to void the round");
    this.reason = this.requested;
  }
}

function reasonIn({ reason }: Entry<"void" | "void-request">): string {
  demand(isLine(reason), "V10", "the reason is not one line");
  return reason;
}

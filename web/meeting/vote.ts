/**
 * A member's part in one round, which the voting page's `Voter` carries out.
 *  1. A ballot is called saved only with a checked receipt.
 *  2. It is called late only once the close is proved, and the ballot never left, the intake nodes refuse it or the record lacks it.
 *  3. Between the close and either of those, it is in doubt, and the page goes on asking.
 */
import { Used, type TermsSource } from "../client/claiming.ts";
import { encrypt } from "../client/encryption.ts";
import { chance, NoAnswer, Refusal, scoped, sleep } from "../client/nodes.ts";
import { onChange, onReturn } from "../client/tabs.ts";
import { isFinal, Voter, type Saved } from "../client/voter.ts";
import type { Code } from "../protocol/code.ts";
import { at } from "../protocol/lists.ts";
import type { Marks } from "../protocol/marks.ts";
import { RoundBoard } from "./board.ts";
import type { News } from "./news.ts";
import type { Round } from "./round.ts";

/**
 * How the vote stands. A round that was `missed` has closed with no ballot from this browser. One is `taken` by another
 * device with the same codes, and `earlier` if codes that have since been replaced were used in it, here or elsewhere.
 */
export type Outcome =
  | "opening"
  | "marking"
  | "casting"
  | "doubt"
  | "saved"
  | "late"
  | "missed"
  | "void"
  | "others"
  | "taken"
  | "earlier"
  | "stopped";

/** A round has no withdrawals, corrections or extensions. */
const TERMS: TermsSource = {
  now: () => ({ changes: 0, deadline: 0 }),
  renew: () => Promise.reject(new NoAnswer("a round has no other terms")),
  ask: () => Promise.resolve(),
};

const isLate = (error: unknown) => error instanceof Refusal && error.reason === "too-late";

const isEarlier = ({ claim }: Used, codes: readonly Code[]) =>
  codes.some(({ registrar, version }) => at([...claim.entry.versions], registrar) < version);

/** What a vote needs of its member's whole visit. */
export interface Host {
  readonly news: News;
  readonly codes: readonly Code[];
  /** Whether the page leaves the member's claims to another device. */
  readonly yields: () => boolean;
  readonly onChange: (vote: Vote) => void;
}

export class Vote {
  readonly voter: Voter;
  saved?: Saved;
  /** It is in the tab's memory only. */
  checkCode?: string;
  /** What has stopped the vote. */
  error?: unknown;
  private stage: "opening" | "marking" | "casting" = "opening";
  private concluding = false;
  private readonly life = new AbortController();

  /** `late` says that an earlier page has found this browser's ballot to be late. */
  constructor(
    private readonly host: Host,
    readonly round: Round,
    private late: boolean,
  ) {
    this.voter = new Voter(new RoundBoard(host.news, round), host.codes, this.life.signal);
  }

  get outcome(): Outcome {
    const { round, stage } = this;
    if (round.isVoid) return "void";
    if (this.voter.class.contests.length === 0) return "others";
    if (this.saved) return "saved";
    if (stage === "casting") return round.isOver ? "doubt" : stage;
    if (this.late) return "late";
    if (this.error instanceof Used) return isEarlier(this.error, this.host.codes) ? "earlier" : "taken";
    if (this.error) return "stopped";
    return stage === "marking" && round.isOver ? "missed" : stage;
  }

  /** Whether the round is over, and nothing more can become of this browser's ballot but a void. */
  get isSettled(): boolean {
    const { outcome } = this;
    const unsure = outcome === "opening" || outcome === "doubt" || (outcome === "stopped" && this.voter.unconfirmed);
    return this.round.isOver && !unsure;
  }

  /** Goes on from what the browser holds, and claims at a random moment. */
  begin(): void {
    if (this.voter.class.contests.length === 0) return;
    onChange(() => this.resume(), this.life.signal);
    this.resume();
    this.claimUnasked().catch((error: unknown) => this.stop(error));
  }

  /** Ends a vote that is settled, and erases what it has no receipt for. A tab that was frozen first hears of the others. */
  conclude(): void {
    const { voter, round } = this;
    const tidy = async () => {
      await voter.load();
      if (voter.unconfirmed && !round.isVoid) {
        this.concluding = false;
        this.send();
        return;
      }
      if (!this.saved) this.settle(voter.saved());
      this.end();
      if (!this.saved) await voter.forget();
    };
    if (this.concluding || voter.class.contests.length === 0) return;
    this.concluding = true;
    tidy().catch(console.warn);
  }

  /** Ends all that the vote does. */
  end(): void {
    this.life.abort();
  }

  mark(marks: Marks): void {
    this.voter.keepMarks(marks).catch((error: unknown) => this.stop(error));
    this.host.onChange(this);
  }

  cast(marks: Marks): void {
    const { voter } = this;
    this.send(async () => {
      const keys = await voter.board.keys(voter.class.index, voter.signal);
      await voter.press(encrypt(voter.election, keys, voter.slot, marks), marks, { language: "", changes: 0 });
    });
  }

  retry(): void {
    this.error = undefined;
    this.resume();
  }

  /** Takes up what an earlier page or another tab has stored. */
  private resume(): void {
    const { voter } = this;
    const read = async () => {
      await voter.load();
      if (this.stage === "casting") return;
      if (voter.unconfirmed && !this.error) this.send();
      else this.settle(voter.saved());
    };
    if (!this.saved) read().catch((error: unknown) => this.stop(error));
  }

  /** Every page in view claims, so that a claim does not show who votes, and Cast has only the ballot left to send. */
  private async claimUnasked(): Promise<void> {
    const { voter, round, host } = this;
    if (document.hidden) await new Promise<void>((resolve) => onReturn(resolve, voter.signal));
    await sleep(chance() * host.news.spreadMs, voter.signal);
    await voter.load();
    if (round.isOver || host.yields() || voter.saved()) return;
    await voter.claim(TERMS).catch((error: unknown) => {
      if (!isLate(error)) throw error;
    });
  }

  private send(press?: () => Promise<void>): void {
    if (this.stage === "casting") return;
    this.stage = "casting";
    this.host.onChange(this);
    const sending = async () => {
      await press?.();
      this.settle(await this.deliver());
    };
    sending().catch((error: unknown) => {
      this.stage = "marking";
      this.late = isLate(error);
      this.stop(error);
    });
  }

  /** Takes the browser's press of Cast, from whichever tab or visit, to its receipt. */
  private async deliver(): Promise<Saved | undefined> {
    const { voter } = this;
    const press = await voter.unsent();
    if (press) {
      try {
        await voter.claim(TERMS);
        await voter.release(press);
      } catch (error) {
        if (!isFinal(error)) throw error;
        await voter.drop(press);
        if (!voter.unconfirmed && !voter.saved()) throw error; // Otherwise another tab has got further.
      }
    }
    const unheard = () => undefined;
    return scoped(voter.signal, ({ signal }) =>
      Promise.race([voter.cast(TERMS, "grace", unheard, unheard), this.findInRecord(signal)]),
    );
  }

  /** After the adjournment no intake node is left to answer, so the record decides. */
  private async findInRecord(signal: AbortSignal): Promise<Saved> {
    const { news } = this.host;
    await news.until(() => news.adjourned && this.round.isOver, signal);
    const saved = await this.voter.findBallot();
    if (saved) return saved;
    await this.voter.forget();
    throw new Refusal("too-late");
  }

  private settle(saved?: Saved): void {
    this.stage = "marking";
    this.saved ??= saved;
    this.checkCode ??= saved && this.voter.checkCode(saved.ballot);
    this.host.onChange(this);
  }

  private stop(error: unknown): void {
    if (this.life.signal.aborted) return;
    this.error = error;
    this.host.onChange(this);
  }
}

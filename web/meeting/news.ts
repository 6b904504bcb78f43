/** Follows a meeting through its issuers (meetings.md, "The device"). */
import type { Board } from "../client/board.ts";
import { call, chance, first, parseJson, scoped, sleep, within } from "../client/nodes.ts";
import { rank, sendForNews } from "../client/route.ts";
import { onReturn } from "../client/tabs.ts";
import { ANSWER_MS } from "../client/timings.ts";
import { at, sum } from "../protocol/lists.ts";
import { readNotices } from "./record.ts";
import { authenticate, Round, type Word } from "./round.ts";

const MAX_NEWS_SIZE = 2 ** 20;
/** Honest news has fewer. The signatures of more could hold the page's only thread. */
const MOST_ROUNDS_TOLD = 16;
const LONGEST_SPREAD_MS = 30_000;
/** The least time between two questions, unless the first has brought something new. */
const PACE_MS = 250;
/** A hall cannot wait long, so the pause between tries grows only this far. */
const LONGEST_PAUSE_MS = 4000;
/** After so many answers with nothing new, another issuer is asked too, in case this one is cut off or holds news back. */
const QUIET_ANSWERS = 3;

/** An unchecked answer to `GET /meeting`. */
interface Bulletin {
  readonly serial: number;
  readonly rounds: readonly Word[] | null;
  readonly spread_ms: number;
  readonly adjournment?: string;
}

/** Settles when the member comes back to the page, or the device to the network. */
function woken(signal: AbortSignal): Promise<undefined> {
  return new Promise((resolve) => {
    onReturn(() => resolve(undefined), signal);
    addEventListener("online", () => resolve(undefined), { signal });
  });
}

/** Waits after some failures in a row, unless the device wakes first. */
export function pauseAfter(failures: number, signal: AbortSignal): Promise<void> {
  const pauseMs = (Math.min(PACE_MS * 2 ** failures, LONGEST_PAUSE_MS) * (1 + chance())) / 2;
  return scoped(signal, ({ signal }) => Promise.race([sleep(pauseMs, signal), woken(signal)]));
}

export class News {
  /** By number. */
  readonly rounds = new Map<number, Round>();
  /** The numbers of the rounds in the last answer. Nothing proves them. */
  told: readonly number[] = [];
  adjourned = false;
  connection: "coming" | "good" | "lost" = "coming";
  /** The time over which devices spread the claims that no member is waiting for. */
  spreadMs = 0;
  /** The issuers' URLs. The first is the one that is followed. */
  private readonly issuers: string[];
  private notices?: ReturnType<typeof readNotices>;
  private readonly changes = new EventTarget();

  /** `own` is the index of the member's class. */
  constructor(
    readonly board: Board,
    private readonly own: number,
  ) {
    this.issuers = [...board.urls("issuer").values()].sort((a, b) => rank(a) - rank(b));
  }

  get followed(): string {
    return at(this.issuers, 0);
  }

  /** The groups that the latest round goes without. */
  get omitted(): readonly string[] {
    return this.rounds.get(Math.max(...this.rounds.keys()))?.omitted ?? [];
  }

  /** Calls `listener` after each answer, until `signal` ends. */
  listen(listener: () => void, signal: AbortSignal): void {
    this.changes.addEventListener("change", listener, { signal });
  }

  /** Settles once the news makes a condition true. */
  until(holds: () => boolean, signal: AbortSignal): Promise<void> {
    return new Promise((resolve) => (holds() ? resolve() : this.listen(() => holds() && resolve(), signal)));
  }

  /** Waits for news over and over, until the adjournment. A connection may die unseen, so a device that wakes asks afresh. */
  async follow(signal: AbortSignal): Promise<void> {
    let [serial, failures, quiet] = [-1, 0, 0];
    while (!this.adjourned) {
      const [known, began] = [this.known, performance.now()];
      try {
        const next = await scoped(signal, ({ signal }) =>
          Promise.race([this.ask(this.followed, serial, signal), woken(signal)]),
        );
        [serial, failures] = [next ?? -1, 0];
        quiet = this.known > known ? 0 : quiet + 1;
        if (quiet > 0 && quiet % QUIET_ANSWERS === 0 && (await this.compare(quiet / QUIET_ANSWERS, signal)))
          serial = -1;
        if (quiet > 0) await sleep(began + PACE_MS - performance.now(), signal);
      } catch (error) {
        signal.throwIfAborted();
        console.warn(error);
        serial = -1;
        this.issuers.push(...this.issuers.splice(0, 1));
        if (++failures < this.issuers.length) continue;
        this.connection = "lost";
        this.announce();
        await pauseAfter(failures - this.issuers.length, signal);
      }
    }
  }

  /** Asks about one round, however old. It throws NoAnswer if no issuer gives a word of which `suffices` is true. */
  async find(number: number, signal: AbortSignal, suffices: (round: Round) => boolean, own = this.own): Promise<Round> {
    const ask = async (url: string, signal: AbortSignal) => {
      const round = this.hear((await this.read(`${url}/meeting/${number}?class=${own}`, signal)) as Word, own);
      if (round?.number !== number || !suffices(round))
        throw new RangeError("the issuer knows too little of the round");
      return round;
    };
    const urls = new Map(this.issuers.entries());
    return first({ urls, ask, belief: Infinity }, signal).finally(() => this.announce());
  }

  /** Learns from the record of an adjourned meeting how a round ended. It throws NoAnswer if no replica gives that. */
  async recall(number: number, signal: AbortSignal): Promise<void> {
    this.notices ??= readNotices(this.board, signal).catch((error: unknown) => {
      this.notices = undefined;
      throw error;
    });
    const { notice, isVoid } = at(await this.notices, number - 1);
    const round = this.rounds.get(number) ?? new Round(this.board.election, notice);
    round.file(isVoid);
    this.rounds.set(number, round);
    this.announce();
  }

  /** Asks another issuer, whose turn it is. It follows that one from now on if it knows more, and tells whether it does. */
  private async compare(turn: number, signal: AbortSignal): Promise<boolean> {
    if (this.issuers.length === 1) return false;
    const [place, known] = [1 + (turn % (this.issuers.length - 1)), this.known];
    const asking = (signal: AbortSignal) => this.ask(at(this.issuers, place), -1, signal);
    await within(ANSWER_MS, signal, asking).catch(console.warn);
    if (this.known > known) this.issuers.unshift(...this.issuers.splice(place, 1));
    return this.known > known;
  }

  /** It grows with each signed entry that is new. */
  private get known(): number {
    return sum([...this.rounds.values()].map(({ known }) => known));
  }

  private async read(url: string, signal: AbortSignal): Promise<unknown> {
    return parseJson(await call(url, MAX_NEWS_SIZE, signal, undefined, sendForNews));
  }

  /** Takes in an issuer's first news after a serial number, and returns the new one. */
  private async ask(url: string, after: number, signal: AbortSignal): Promise<number> {
    const news = (await this.read(`${url}/meeting?class=${this.own}&after=${after}`, signal)) as Bulletin;
    const words = (news.rounds ?? []).slice(-MOST_ROUNDS_TOLD);
    for (const word of words) this.hear(word, this.own);
    if (news.adjournment) this.adjourned = !!authenticate(this.board.election, ["adjourn"], news.adjournment);
    this.told = words.map(({ number }) => number);
    this.spreadMs = Math.min(news.spread_ms || 0, LONGEST_SPREAD_MS);
    this.connection = "good";
    this.announce();
    return news.serial;
  }

  /** Takes in a word on a round, unless it is on an unknown one and lacks the notice. */
  private hear(word: Word, own: number): Round | undefined {
    const known = this.rounds.get(word.number);
    const { election } = this.board;
    const round =
      known ?? (word.notice ? new Round(election, authenticate(election, ["notice"], word.notice)) : undefined);
    if (round && round.number !== word.number) throw new RangeError("the notice is another round's");
    round?.hear(word, own);
    if (round) this.rounds.set(round.number, round);
    return round;
  }

  private announce(): void {
    this.changes.dispatchEvent(new Event("change"));
  }
}

/** One member's whole meeting on this device: a vote for each round that is put, and the ballots that they have cast. */
import type { Board } from "../client/board.ts";
import { roundsCast, yielding } from "../client/memory.ts";
import { Wallet } from "../client/wallet.ts";
import type { Code } from "../protocol/code.ts";
import { at } from "../protocol/lists.ts";
import { insist } from "./board.ts";
import { News } from "./news.ts";
import type { Round } from "./round.ts";
import { Vote, type Host } from "./vote.ts";

/** How a press of Cast stands. While it is `pending`, each new page takes it up again. */
type Progress = "pending" | "late" | "settled";

export class Seat {
  readonly news: News;
  private readonly tag: string;
  private readonly host: Host;
  private readonly votes = new Map<number, Vote>();
  /** This tab's copy of the note of the rounds with a press, for a browser that keeps none. */
  private readonly pressed = new Map<number, Progress>();
  /** The rounds that are being asked about one by one. */
  private readonly asking = new Set<number>();
  /** The rounds that an earlier page has seen to their end, and that this one has loaded only for their receipts. */
  private readonly recalled = new Set<number>();
  /** The rounds that another device has taken. Each makes this one yield only once. */
  private readonly taken = new Set<number>();
  private shown?: number;
  /** Whether the page leaves the member's claims to another device, until they tap. */
  yields: boolean;

  constructor(
    board: Board,
    codes: readonly Code[],
    private readonly onChange: () => void,
    private readonly signal: AbortSignal,
  ) {
    this.news = new News(board, at(codes, 0).class);
    this.tag = new Wallet(board.election, codes).tag();
    this.yields = yielding(this.tag).read().length > 0;
    this.host = { news: this.news, codes, yields: () => this.yields, onChange: (vote) => this.note(vote) };
  }

  /** Follows the meeting until it is adjourned. */
  attend(): Promise<void> {
    this.signal.addEventListener("abort", () => this.votes.forEach((vote) => vote.end()));
    this.news.listen(() => this.catchUp(), this.signal);
    const pressed = [...this.readPressed()];
    this.shown = pressed.at(-1)?.[0];
    for (const [number, progress] of pressed) if (progress === "pending" || number === this.shown) this.ask(number);
    return this.news.follow(this.signal);
  }

  /** The vote to show. A round takes the screen when it is put, and keeps it until another needs it. */
  get current(): Vote | undefined {
    const vote = this.votes.get(this.shown ?? 0);
    return vote?.round.isOver === false ? vote : (this.latestFirst().find(({ round }) => !round.isOver) ?? vote);
  }

  /** The votes in which the member pressed Cast, the latest first. A new page has only some until `recallAll`. */
  get ballots(): Vote[] {
    return this.latestFirst().filter(({ round }) => this.pressed.has(round.number));
  }

  /** Those of them whose fate the member may not have heard. */
  get recentBallots(): Vote[] {
    return this.ballots.filter(({ round }) => !this.recalled.has(round.number));
  }

  /** The numbers of all the rounds in which they pressed Cast. */
  get roundsCast(): number[] {
    return [...this.pressed.keys()];
  }

  recallAll(): void {
    for (const [number, progress] of this.readPressed()) {
      if (this.votes.has(number)) continue;
      if (progress !== "pending") this.recalled.add(number);
      this.ask(number);
    }
  }

  setYielding(yields: boolean): void {
    this.yields = yields;
    yielding(this.tag).write(yields ? ["yields"] : []);
    this.onChange();
  }

  private latestFirst(): Vote[] {
    return [...this.votes.values()].sort((a, b) => b.round.number - a.round.number);
  }

  private catchUp(): void {
    const { rounds, told, adjourned } = this.news;
    for (const round of rounds.values()) if (round.hasBegun && !this.votes.has(round.number)) this.begin(round);
    for (const vote of this.latestFirst()) {
      const { number, isFinal } = vote.round;
      this.note(vote);
      // A phone that has slept may have missed the end of a round, of which the news no longer tells. It asks
      // whether or not its member voted, which the issuer must not learn.
      if (!isFinal && (adjourned || !told.includes(number))) this.ask(number);
    }
    this.shown = this.current?.round.number ?? this.shown;
    this.onChange();
  }

  private begin(round: Round): void {
    const vote = new Vote(this.host, round, this.readPressed().get(round.number) === "late");
    this.votes.set(round.number, vote);
    if (!round.isOver) this.shown = round.number;
    vote.begin();
  }

  /** Asks about a round, at most once at a time. */
  private ask(number: number): void {
    if (this.asking.has(number)) return;
    this.asking.add(number);
    const { news } = this;
    const attempt = (signal: AbortSignal): Promise<unknown> =>
      news.adjourned ? news.recall(number, signal) : news.find(number, signal, ({ hasBegun }) => hasBegun);
    insist(attempt, this.signal)
      .catch(console.warn)
      .finally(() => this.asking.delete(number));
  }

  /** Brings the notes up to date with a vote, and ends it once nothing is left to do. */
  private note(vote: Vote): void {
    const { outcome, round } = vote;
    const { number } = round;
    if (outcome === "taken" && !this.taken.has(number)) this.setYielding(!!this.taken.add(number));
    const busy = !vote.isSettled;
    const progress = outcome === "late" ? outcome : busy || !round.isFinal ? "pending" : "settled";
    const pressed = this.pressed.has(number) || ["casting", "doubt", "saved"].includes(outcome);
    if (pressed && this.pressed.get(number) !== progress && outcome !== "opening") {
      const lines = [...this.readPressed().set(number, progress)].map((line) => line.join());
      roundsCast(this.tag).write(lines);
    }
    if (!busy) vote.conclude();
    this.onChange();
  }

  /** Adds what other tabs and earlier pages have noted. */
  private readPressed(): Map<number, Progress> {
    for (const line of roundsCast(this.tag).read()) {
      const [number, progress] = line.split(",");
      this.pressed.set(Number(number), progress as Progress);
    }
    return this.pressed;
  }
}

/** A round's nodes, as the voting page's client asks them. The keys and the proof of the close come from the news. */
import { Board } from "../client/board.ts";
import { NoAnswer, Refusal, scoped } from "../client/nodes.ts";
import { demote } from "../client/route.ts";
import type { Keys } from "../protocol/keys.ts";
import { at, majority } from "../protocol/lists.ts";
import type { Role } from "../protocol/manifest.ts";
import { roundPath } from "../protocol/meeting.ts";
import { pauseAfter, type News } from "./news.ts";
import { readBallot } from "./record.ts";
import type { Round } from "./round.ts";

/** Repeats an attempt for as long as it throws NoAnswer. Unlike a poll's, its pauses stay short. */
export async function insist<T>(attempt: (signal: AbortSignal) => Promise<T>, signal: AbortSignal): Promise<T> {
  for (let failures = 0; ; failures++) {
    try {
      return await attempt(signal);
    } catch (error) {
      if (!(error instanceof NoAnswer)) throw error;
    }
    await pauseAfter(failures, signal);
  }
}

export class RoundBoard extends Board {
  constructor(
    private readonly news: News,
    private readonly round: Round,
  ) {
    super(round.election, {}, {}, 0, { atFront: false });
  }

  /** A round numbers its parties afresh, without those that it omits. */
  override urls(role: Role, forMembers?: boolean): Map<number, string> {
    const { board } = this.news;
    const keys = this.election.cards[role].map((card) => card.signing_key);
    return new Map(
      [...board.urls(role, forMembers)].flatMap(([index, url]) => {
        const own = keys.indexOf(at(board.election.cards[role], index).signing_key);
        return own < 0 ? [] : [[own, url + roundPath(this.round.number)] as const];
      }),
    );
  }

  /** The word of the intake nodes is that of the groups which the meeting goes on with. A lost one would never give its own. */
  override nodes(role: Role): ReturnType<Board["nodes"]> {
    if (role !== "intake") return super.nodes(role);
    const left = this.election.cards.intake.filter(({ name }) => !this.news.omitted.includes(name));
    return { urls: this.urls(role), belief: majority(left.length) };
  }

  override async keys(own: number, signal: AbortSignal): Promise<Keys> {
    const { number, keys } = this.round;
    const known = keys.get(own);
    if (known) return known;
    await insist((signal) => this.news.find(number, signal, () => keys.has(own), own), signal);
    return this.keys(own, signal);
  }

  /** A page looks a ballot up only after the adjournment. Until then it sends the ballot again, which gives the same receipt. */
  override ballot(credential: Uint8Array, signal: AbortSignal): ReturnType<Board["ballot"]> {
    return insist((signal) => readBallot(this, credential, signal), signal);
  }

  /**
   * A claim is given up at the close, since no ballot has left. A ballot is sent until a node gives its receipt, or until
   * the nodes refuse it and the close is proved: it may have been saved although its answer was lost.
   */
  override persist<T>(
    role: Role,
    attempt: (urls: Map<number, string>, signal: AbortSignal) => Promise<T>,
    signal: AbortSignal,
  ): Promise<T> {
    const { news, round } = this;
    const urls = this.urls(role);
    for (const [index, url] of urls) {
      const lost = news.omitted.includes(at(this.election.cards[role], index).name);
      if (lost || (role === "issuer" && url !== news.followed + roundPath(round.number))) demote(url);
    }
    const once = (signal: AbortSignal) =>
      attempt(urls, signal).catch((error: unknown) => {
        const reason = error instanceof Refusal && error.reason;
        const unproved = reason === "too-early" || (reason === "too-late" && !round.isOver);
        throw unproved ? new NoAnswer("the news does not bear the refusal out", { cause: error }) : error;
      });
    if (role !== "issuer") return insist(once, signal);
    const tooLate = () => Promise.reject(new Refusal("too-late"));
    return scoped(signal, ({ signal }) =>
      Promise.race([news.until(() => round.isOver, signal).then(tooLate), insist(once, signal)]),
    );
  }
}

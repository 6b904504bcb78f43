/** What a device knows of the poll: its phase, its deadline and what the officer has changed. */
import { Changes } from "../protocol/changes.ts";
import { parseEntry, type Entry, type Kind } from "../protocol/entry.ts";
import { at, majority } from "../protocol/lists.ts";
import { MAX_LIST_SIZE, type Board } from "./board.ts";
import { first, gather, NoAnswer, Refusal, scoped, sleep } from "./nodes.ts";
import { demote, isAtHome, rank } from "./route.ts";

const ENTRIES_PER_PAGE = 1000;
/** Once one replica has answered, a second party has this long. */
const SECOND_OPINION_MS = 1500;

/** How far the poll has come. From the last call, which begins `closing`, only those who have claimed can cast. */
export interface Poll {
  readonly phase: "early" | "open" | "closing" | "closed";
  readonly deadline: number;
  /** Whether the officer ended the poll by hand, so that the deadline no longer holds. */
  readonly stopped: boolean;
  /** Each deadline to which the officer extended the poll, in order. */
  readonly extensions: readonly number[];
  readonly changes: Changes;
}

/** Whose word a page takes that nothing else has changed. */
export type Source = "replica" | "issuer" | "two";

const POLL_KINDS = ["open", "extend", "stop", "last-call", "close"] as const;
const CHANGE_KINDS = ["withdraw", "correct", "amend"] as const;

/** Tells whether an error is most replicas' word that they now hold another election. */
export const isReplaced = (error: unknown) => error instanceof Refusal && error.reason === "other-election";

/** Remembers every entry about the poll that a replica has proved, so that one which lags cannot take the poll back. */
export class PollReader {
  /** By their number in the log. */
  private readonly entries = new Map<number, Entry>();
  private latest?: { readonly size: number; readonly poll: Poll };

  constructor(private readonly board: Board) {}

  /**
   * Returns the poll's state, which is the same object until it changes. That the poll has opened or closed is proved;
   * that it has not opened is a majority's word. One replica could leave out a withdrawal, so the first call also waits
   * for a second party, and so does one that asks for `two`, unless only one answers in good time. Before the claim that
   * is an issuer, whose connection the claim will use. Asking the `issuer` alone spares the replicas, and leaves the page
   * connected to one that answers. A replica stands in for it after the claim, or if none answers.
   */
  async read(signal: AbortSignal, source: Source = this.latest ? "replica" : "two"): Promise<Poll> {
    const { board, entries } = this;
    const { election } = board;
    const kinds: readonly Kind[] = election.manifest.version === 1 ? POLL_KINDS : [...POLL_KINDS, ...CHANGE_KINDS];
    let heard: () => void;
    const oneAnswer = new Promise<void>((resolve) => (heard = resolve));
    const list = async (url: string, signal: AbortSignal) => {
      for (let from = 0, full = true; full;) {
        // The count is the same for every device that is up to date, so it marks nobody.
        const query = `/entries?kind=${kinds.join(",")}&${from > 0 ? `from=${from}` : `known=${entries.size}`}`;
        const page = board.receipts(await board.read(url, query, MAX_LIST_SIZE, signal));
        for (const { index, entry } of page) {
          if (index < from) throw new RangeError("the entries are out of order");
          const parsed = parseEntry(election, entry);
          // Any other entry would raise the count, and honest nodes would then say that nothing is new.
          if (!kinds.includes(parsed.kind)) throw new RangeError("an entry was not asked for");
          entries.set(index, parsed);
          from = index + 1;
        }
        full = page.length === ENTRIES_PER_PAGE;
      }
    };
    const ask = async (url: string, signal: AbortSignal) => {
      await list(url, signal);
      if (!this.has("open")) throw new Refusal("too-early");
      heard();
    };
    const [urls, answers] = [board.urls("board"), new Map<number, void>()];
    const need = source === "two" && election.manifest.version > 1 ? Math.min(2, urls.size) : 1;
    const question = { urls, ask, belief: majority(election.cards.board.length) };
    const hear = async (signal: AbortSignal) => {
      if ((need > 1 || source === "issuer") && isAtHome()) {
        const second = first({ urls: this.otherGroupsIssuers(), ask: list, belief: Infinity }, signal);
        const [, [{ status }]] = await Promise.all([
          gather(question, answers, need - 1, signal),
          Promise.allSettled([second]),
        ]);
        if (status === "fulfilled") return;
      }
      await gather(question, answers, need, signal);
    };
    await scoped(signal, ({ signal }) =>
      Promise.race([hear(signal), oneAnswer.then(() => sleep(SECOND_OPINION_MS, signal))]),
    ).catch((error: unknown) => {
      const early = error instanceof Refusal && error.reason === "too-early";
      if (!(early || (error instanceof NoAnswer && answers.size > 0))) throw error;
    });
    if (this.latest?.size !== entries.size) this.latest = { size: entries.size, poll: this.sumUp() };
    return this.latest.poll;
  }

  /** Returns the issuers that the group of the replica which is asked first does not run. */
  private otherGroupsIssuers(): Map<number, string> {
    const { cards } = this.board.election;
    const [replica] = at(
      [...this.board.urls("board")].sort(([, a], [, b]) => rank(a) - rank(b)),
      0,
    );
    const issuers = this.board.urls("issuer");
    for (const [issuer, url] of issuers) {
      if (at(cards.issuer, issuer).name !== at(cards.board, replica).name) continue;
      issuers.delete(issuer);
      demote(url); // The claim then goes where this question does.
    }
    return issuers;
  }

  private has(kind: Kind): boolean {
    return [...this.entries.values()].some((entry) => entry.kind === kind);
  }

  private sumUp(): Poll {
    const entries = [...this.entries].sort(([a], [b]) => a - b).map(([, entry]) => entry);
    const extensions = entries.filter((entry) => entry.kind === "extend").map((entry) => entry.deadline);
    const deadline = Math.max(this.board.election.manifest.closes, ...extensions);
    const stopped = this.has("stop");
    // An extension that follows a last call opens the poll again.
    const closing = entries.some((entry) => entry.kind === "last-call" && (stopped || entry.deadline === deadline));
    const phase = this.has("close") ? "closed" : closing ? "closing" : this.has("open") ? "open" : "early";
    return { phase, deadline, stopped, extensions, changes: new Changes(entries) };
  }
}

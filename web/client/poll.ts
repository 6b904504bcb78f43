/** What a device knows of the poll: its phase, its deadline and what the officer has changed. */
import { Changes } from "../protocol/changes.ts";
import { parseEntry, type Entry, type Kind } from "../protocol/entry.ts";
import { majority } from "../protocol/lists.ts";
import { MAX_LIST_SIZE, type Board } from "./board.ts";
import { gather, NoAnswer, Refusal, scoped, sleep } from "./nodes.ts";

const ENTRIES_PER_PAGE = 1000;
/** Once one replica has answered, a second has this long. */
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
   * that it has not opened is a majority's word. One replica could leave out a withdrawal, so the first call waits for
   * two, and so does one that must be `sure`, unless only one answers in good time.
   */
  async read(signal: AbortSignal, sure = !this.latest): Promise<Poll> {
    const { board, entries } = this;
    const { election } = board;
    const kinds = election.manifest.version === 1 ? POLL_KINDS : [...POLL_KINDS, ...CHANGE_KINDS];
    let heard: () => void;
    const oneAnswer = new Promise<void>((resolve) => (heard = resolve));
    const ask = async (url: string, signal: AbortSignal) => {
      for (let from = 0, full = true; full;) {
        // The count is the same for every device that is up to date, so it marks nobody.
        const query = `/entries?kind=${kinds.join(",")}&${from > 0 ? `from=${from}` : `known=${entries.size}`}`;
        const page = board.receipts(await board.read(url, query, MAX_LIST_SIZE, signal));
        for (const { index, entry } of page) {
          if (index < from) throw new RangeError("the entries are out of order");
          entries.set(index, parseEntry(election, entry));
          from = index + 1;
        }
        full = page.length === ENTRIES_PER_PAGE;
      }
      if (!this.has("open")) throw new Refusal("too-early");
      heard();
    };
    const [urls, answers] = [board.urls("board"), new Map<number, void>()];
    const need = sure && election.manifest.version > 1 ? Math.min(2, urls.size) : 1;
    const question = { urls, ask, belief: majority(election.cards.board.length) };
    await scoped(signal, ({ signal }) =>
      Promise.race([gather(question, answers, need, signal), oneAnswer.then(() => sleep(SECOND_OPINION_MS, signal))]),
    ).catch((error: unknown) => {
      const early = error instanceof Refusal && error.reason === "too-early";
      if (!(early || (error instanceof NoAnswer && answers.size > 0))) throw error;
    });
    if (this.latest?.size !== entries.size) this.latest = { size: entries.size, poll: this.sumUp() };
    return this.latest.poll;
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

/** Finds an election, and reads its board. Whatever a receipt can prove is checked. */
import { sha256 } from "@noble/hashes/sha2.js";
import { verifyAddresses, type AddressBook } from "../protocol/addresses.ts";
import { equalBytes, fromUtf8, hex } from "../protocol/bytes.ts";
import { Changes } from "../protocol/changes.ts";
import { verifyReceipt, type Checkpoint, type Receipt } from "../protocol/checkpoint.ts";
import type { Code } from "../protocol/code.ts";
import { parseEntry, type Entry, type Kind } from "../protocol/entry.ts";
import { jointKeys, type Keys } from "../protocol/keys.ts";
import { majority } from "../protocol/lists.ts";
import { loadElection, MAX_MANIFEST_SIZE, partyName, type Election, type Role } from "../protocol/manifest.ts";
import { readUrl } from "./link.ts";
import { call, first, gather, MAX_RECEIPT_SIZE, NoAnswer, parseJson, persist, Refusal } from "./nodes.ts";

const MAX_NETWORK_SIZE = 2 ** 20;
const MAX_LIST_SIZE = 16 * 2 ** 20;
const ENTRIES_PER_PAGE = 1000;

/** An entry that a checked receipt shows to be in the log. */
export interface Proved<K extends Kind> {
  readonly text: string;
  readonly receipt: Receipt;
  readonly entry: Entry<K>;
}

/** Checks a receipt for an entry of one kind, or throws. */
export function prove<K extends Kind>(election: Election, kind: K, text: string): Proved<K> {
  const receipt = verifyReceipt(election, text);
  const entry = parseEntry(election, receipt.entry);
  if (entry.kind !== kind) throw new RangeError(`the receipt is for a ${entry.kind} entry`);
  return { text, receipt, entry: entry as Entry<K> };
}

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

/** The servers hold an election, but not one to vote in. */
export class WrongElection extends Error {
  constructor(
    readonly reason: "another election" | "insecure suite" | "unsigned address",
    options?: ErrorOptions,
  ) {
    super(reason, options);
  }
}

export class Board {
  private readonly knownKeys = new Map<number, Keys>();
  /** The entries about the poll that any replica has proved, by their number in the log. */
  private readonly pollEntries = new Map<number, Entry>();
  private polled = false;

  private constructor(
    readonly election: Election,
    private readonly book: AddressBook,
  ) {}

  /** Asks each of some replicas once for the election whose identity starts with the given bytes. */
  static async find(urls: readonly string[], identity: Uint8Array, signal: AbortSignal): Promise<Board> {
    let wrong: WrongElection | undefined;
    async function ask(url: string, signal: AbortSignal) {
      const [manifest, network] = await Promise.all([
        call(`${url}/manifest`, MAX_MANIFEST_SIZE, signal),
        call(`${url}/network`, MAX_NETWORK_SIZE, signal),
      ]);
      if (!equalBytes(sha256(manifest).subarray(0, identity.length), identity))
        throw (wrong = new WrongElection("another election"));
      const election = loadElection(manifest);
      if (election.suite.name !== "production") throw (wrong = new WrongElection("insecure suite"));
      const { nodes } = parseJson(network) as { nodes: AddressBook };
      try {
        verifyAddresses(election, nodes);
      } catch (cause) {
        throw (wrong = new WrongElection("unsigned address", { cause }));
      }
      const board = new Board(election, nodes);
      if (board.urls("board").size === 0) throw new NoAnswer("the address book has no replica");
      return board;
    }
    try {
      return await first({ urls: new Map(urls.entries()), ask, belief: Infinity }, signal);
    } catch (error) {
      throw wrong ?? error;
    }
  }

  /** Returns the public URL of each node of a role that has one, by its index. */
  urls(role: Role): Map<number, string> {
    return new Map(
      this.election.cards[role].flatMap((_, index) => {
        const url = readUrl(this.book[partyName(role, index)]?.public ?? "");
        return url ? [[index, url] as const] : [];
      }),
    );
  }

  /** Asks the replicas, each at most once, until `read` accepts an answer or a majority give one refusal. */
  get<T>(path: string, limit: number, read: (body: Uint8Array) => T, signal: AbortSignal): Promise<T> {
    const ask = async (url: string, signal: AbortSignal) => read(await call(url + path, limit, signal));
    return first({ urls: this.urls("board"), ask, belief: majority(this.election.cards.board.length) }, signal);
  }

  /** Gives `read` the parties' entries of some kinds, each of which is proved. `filter` is added to the query. */
  entries<T>(kinds: readonly Kind[], read: (entries: Uint8Array[]) => T, signal: AbortSignal, filter = ""): Promise<T> {
    const proved = (body: Uint8Array) => read(this.receipts(body).map(({ entry }) => entry));
    return this.get(`/entries?kind=${kinds.join(",")}${filter}`, MAX_LIST_SIZE, proved, signal);
  }

  /** Returns the joint keys for the class with an index. It waits for them if they are not ready. */
  async keys(classIndex: number, signal: AbortSignal): Promise<Keys> {
    const read = (all: Uint8Array[]) => jointKeys(this.election, classIndex, all);
    const fetchKeys = () => this.entries(["confirm", "mixer-key"], read, signal, `&class=${classIndex}`);
    const keys = this.knownKeys.get(classIndex) ?? (await persist(fetchKeys, signal));
    this.knownKeys.set(classIndex, keys);
    return keys;
  }

  /**
   * Returns the poll's state. That it has opened or closed is proved; that it has not opened is a majority's word. Every
   * proved entry is remembered, so a replica that lags cannot take the poll back. One could leave out a withdrawal, so
   * the first call waits for two replicas, unless only one answers.
   */
  async poll(signal: AbortSignal): Promise<Poll> {
    const { election, pollEntries } = this;
    const has = (kind: Kind) => [...pollEntries.values()].some((entry) => entry.kind === kind);
    const kinds = election.manifest.version === 1 ? POLL_KINDS : [...POLL_KINDS, ...CHANGE_KINDS];
    const ask = async (url: string, signal: AbortSignal) => {
      for (let from = 0, full = true; full;) {
        const query = `/entries?kind=${kinds.join(",")}${from > 0 ? `&from=${from}` : ""}`;
        const page = this.receipts(await call(url + query, MAX_LIST_SIZE, signal));
        for (const { index, entry } of page) {
          if (index < from) throw new RangeError("the entries are out of order");
          pollEntries.set(index, parseEntry(election, entry));
          from = index + 1;
        }
        full = page.length === ENTRIES_PER_PAGE;
      }
      if (!has("open")) throw new Refusal("too-early");
    };
    const [urls, answers] = [this.urls("board"), new Map<number, void>()];
    const need = this.polled || election.manifest.version === 1 ? 1 : Math.min(2, urls.size);
    await gather({ urls, ask, belief: majority(election.cards.board.length) }, answers, need, signal).catch(
      (error: unknown) => {
        if (!(error instanceof Refusal || (error instanceof NoAnswer && answers.size > 0))) throw error;
      },
    );
    this.polled = true;
    const entries = [...pollEntries].sort(([a], [b]) => a - b).map(([, entry]) => entry);
    const extensions = entries.filter((entry) => entry.kind === "extend").map((entry) => entry.deadline);
    const deadline = Math.max(election.manifest.closes, ...extensions);
    const stopped = has("stop");
    // An extension that follows a last call opens the poll again.
    const closing = entries.some((entry) => entry.kind === "last-call" && (stopped || entry.deadline === deadline));
    const phase = has("close") ? "closed" : closing ? "closing" : has("open") ? "open" : "early";
    return { phase, deadline, stopped, extensions, changes: new Changes(entries) };
  }

  /**
   * Returns the claim for the slot of some codes, if it has one, and otherwise may throw a Refusal of the codes. No
   * replica can prove that there is no claim: if `sure`, that too takes a majority's word.
   */
  async claim(codes: readonly Code[], sure: boolean, signal: AbortSignal): Promise<Proved<"claim"> | undefined> {
    const slot = codes[0]?.slot ?? 0;
    const read = (body: Uint8Array) => {
      const status = parseJson(body) as { on_roll: boolean; struck: boolean; versions: number[]; receipt?: string };
      if (!status.on_roll || status.struck) throw new Refusal("not-on-roll");
      if (codes.some((code) => code.version < (status.versions[code.registrar] ?? 0))) throw new Refusal("old-code");
      if (!status.receipt && sure) throw new Refusal("unclaimed");
      const claim = status.receipt ? prove(this.election, "claim", status.receipt) : undefined;
      if (claim && claim.entry.slot !== slot) throw new RangeError("the receipt is for another slot");
      return claim;
    };
    try {
      return await this.get(`/slot/${slot}`, MAX_RECEIPT_SIZE, read, signal);
    } catch (error) {
      if (error instanceof Refusal && error.reason === "unclaimed") return undefined;
      throw error;
    }
  }

  /** Returns the ballot under a credential, or undefined if most replicas say that they have none. */
  async ballot(credential: Uint8Array, signal: AbortSignal): Promise<Proved<"ballot"> | undefined> {
    const read = (body: Uint8Array) => {
      const ballot = prove(this.election, "ballot", fromUtf8(body));
      if (!equalBytes(ballot.entry.credential, credential)) throw new RangeError("the receipt is for someone else");
      return ballot;
    };
    try {
      return await this.get(`/ballot/${hex(credential)}`, MAX_RECEIPT_SIZE, read, signal);
    } catch (error) {
      if (error instanceof Refusal) return undefined;
      throw error;
    }
  }

  private receipts(body: Uint8Array): Receipt[] {
    const checked = new Map<string, Checkpoint>();
    return (parseJson(body) as string[]).map((text) => verifyReceipt(this.election, text, checked));
  }
}

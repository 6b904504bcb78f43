/** What a device knows of one round. It believes only signed entries, and forgets none, so no issuer can take a round back. */
import { fromBase64 } from "../protocol/bytes.ts";
import { parseEntry, verifySignatures, type Entry, type Kind } from "../protocol/entry.ts";
import { required } from "../protocol/failure.ts";
import { jointKeys, type Keys } from "../protocol/keys.ts";
import type { Election } from "../protocol/manifest.ts";
import { roundOf } from "../protocol/meeting.ts";

/** An issuer's unchecked word on a round, with its entries in base 64. */
export interface Word {
  readonly number: number;
  readonly notice?: string;
  readonly countdown?: string;
  readonly keys?: readonly string[];
  readonly row?: string;
  readonly entries?: readonly string[] | null;
}

const decode = (text: string) => required(fromBase64(text), "L1", "an entry is not in base 64");

/** Returns an entry of one of some kinds, with its signatures checked. */
export function authenticate<K extends Kind>(election: Election, kinds: readonly K[], text: string): Entry<K> {
  const entry = parseEntry(election, decode(text));
  if (!kinds.includes(entry.kind as K)) throw new RangeError(`the news has a ${entry.kind} entry`);
  verifySignatures(election, entry);
  return entry as Entry<K>;
}

const STEPS = ["open", "close", "void", "replica-void", "result"] as const;

export class Round {
  readonly number: number;
  readonly election: Election;
  /** When the chair means to close it, in seconds since 1970. */
  until?: number;
  /** By class. */
  readonly keys = new Map<number, Keys>();
  private readonly steps = new Set<Kind>();
  private readonly heard = new Set<string>();

  /** The manifest is derived here from the notice, so the keys and the ballot bind the very words that the page shows. */
  constructor(
    private readonly meeting: Election,
    notice: Entry<"notice">,
  ) {
    this.number = notice.number;
    this.election = roundOf(meeting, notice);
  }

  /** Takes in a word for the class with an index, and throws if it is false. */
  hear({ entries, countdown, keys, row = "" }: Word, own: number): void {
    if (keys && !this.keys.has(own) && this.election.classes[own]?.elements)
      this.keys.set(own, jointKeys(this.election, own, keys.map(decode), decode(row)));
    const fresh = (entries ?? []).slice(0, STEPS.length).filter((text) => !this.heard.has(text));
    for (const text of fresh) {
      this.steps.add(authenticate(this.election, STEPS, text).kind);
      this.heard.add(text);
    }
    if (!countdown || this.heard.has(countdown)) return;
    const { number, until } = authenticate(this.meeting, ["countdown"], countdown);
    if (number !== this.number) throw new RangeError("the countdown is another round's");
    this.until = until < this.meeting.manifest.opens ? undefined : until; // Such a time calls the countdown off.
    this.heard.add(countdown);
  }

  /** Takes in how the record of an adjourned meeting says that the round ended. */
  file(isVoid: boolean): void {
    for (const kind of isVoid ? (["void"] as const) : (["close", "result"] as const)) this.steps.add(kind);
  }

  /** The number of entries that it has taken in. */
  get known(): number {
    return this.heard.size;
  }

  get omitted(): readonly string[] {
    return this.election.manifest.round?.omitted ?? [];
  }

  /** Whether it has come beyond its set-up. Until then a member sees nothing of it. */
  get hasBegun(): boolean {
    return this.steps.has("open") || this.isFinal;
  }

  get isVoid(): boolean {
    return this.steps.has("replica-void") || this.steps.has("void");
  }

  /** Whether its log takes no more ballots. */
  get isOver(): boolean {
    return this.steps.has("close") || this.isVoid;
  }

  /** Whether nothing more can happen to it. */
  get isFinal(): boolean {
    return this.steps.has("result") || this.isVoid;
  }
}

/** A press of Cast, and how each tab can tell whether it was for the marks that this tab last showed. */
import { sha256 } from "@noble/hashes/sha2.js";
import { fromHex, fromUtf8, hex, join, utf8 } from "../protocol/bytes.ts";
import type { Election } from "../protocol/manifest.ts";
import { decodeEncryption, encodeEncryption, type Encryption } from "./encryption.ts";
import { shownMarks } from "./memory.ts";

/** What the member had been told as they pressed Cast: so many changes to their ballot, for a reader of one language. */
export interface Told {
  readonly language: string;
  readonly changes: number;
  /** The name of each. Release 5 and earlier stored only their number. */
  readonly names?: readonly string[];
}

export interface Press extends Told {
  readonly encryption: Encryption;
  /** The `seal` of the marks, and then that of the stored marks that they came from, which may hold a withdrawn candidate. */
  readonly marks: string;
  /** Whether the browser can have sent no claim before this press. Only then does a signature show that the member saw every change. */
  readonly unclaimed?: boolean;
  /** The member's `Presence`, if the next person could open the wallet. Any tab keeps the check code under its PIN. */
  readonly presence?: string;
}

export function encodePress(election: Election, press: Press): Uint8Array {
  return utf8(JSON.stringify({ ...press, encryption: hex(encodeEncryption(election, press.encryption)) }));
}

/** The wallet authenticates its items, so these are bytes that `encodePress` made. */
export function decodePress(election: Election, bytes: Uint8Array): Press {
  const press = JSON.parse(fromUtf8(bytes)) as Omit<Press, "encryption"> & { encryption: string };
  return { ...press, encryption: decodeEncryption(election, fromHex(press.encryption)) };
}

/** Names some marks. It shows nothing of them without the seed, which the wallet erases together with the marks. */
export function seal(seed: Uint8Array, packedMarks: Uint8Array): string {
  return hex(sha256(join([utf8("hustings/v1/marks"), seed, packedMarks])));
}

/** Tells whether two runs of seals have one in common. Their marks then differ at most by candidates who have withdrawn. */
export function isSameChoice(one: string, other: string): boolean {
  return !!one.match(/.{64}/g)?.some((each) => other.includes(each));
}

/** The marks that this tab last showed to a member. They outlast a reload. */
export class Shown {
  /** Their seals, as in a `Press`, unless the tab has shown none. */
  marks?: string;
  /** Whether this tab's press of Cast came first. */
  pressedFirst: boolean;

  constructor(private readonly tag: string) {
    const [owner, marks, first] = shownMarks.read();
    this.marks = owner === tag ? marks : undefined;
    this.pressedFirst = owner === tag && !!first;
  }

  note(marks: string, pressedFirst = false): void {
    Object.assign(this, { marks, pressedFirst });
    shownMarks.write([this.tag, marks, pressedFirst ? "first" : ""]);
  }

  /** Tells whether a ballot is `this` tab's, another tab's with the `same` marks, some `other`, or one whose marks are `unknown`. */
  compare(marks?: string): "this" | "same" | "other" | "unknown" | undefined {
    if (!this.marks) return undefined;
    if (!marks) return "unknown";
    return !isSameChoice(this.marks, marks) ? "other" : this.pressedFirst ? "this" : "same";
  }
}

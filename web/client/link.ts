/** A letter's link, whose fragment is `e=ELECTION&c=CODE&b=BOARD`. `c` and `b` may repeat, and `l` is a language. */
import { fromHex } from "../protocol/bytes.ts";
import { readSpelling } from "../protocol/code.ts";

export interface Link {
  /** The election's hash or fingerprint, or empty. */
  readonly election: string;
  readonly boards: readonly string[];
  readonly codes: readonly string[];
  readonly language: string;
}

/** Reads a link, or its fragment alone. */
export function readLink(text: string): Link {
  const fields = new URLSearchParams(text.slice(text.indexOf("#") + 1).trim());
  return {
    election: fields.get("e") ?? "",
    boards: fields.getAll("b"),
    codes: fields.getAll("c"),
    language: fields.get("l") ?? "",
  };
}

/** Returns a link's fragment without its codes, which is safe to leave in the address bar. */
export function publicFragment({ election, boards, language }: Omit<Link, "codes">): string {
  const fields = [["e", election], ...boards.map((board) => ["b", board]), ["l", language]];
  return `#${new URLSearchParams(fields.filter(([, value]) => value)).toString()}`;
}

/** Returns the bytes with which the election's identity must start. It throws a SpellingError for a bad fingerprint. */
export function readIdentity(typed: string): Uint8Array {
  return /^[0-9a-f]{64}$/i.test(typed.trim()) ? fromHex(typed.trim()) : readSpelling(typed);
}

/** Returns a node's URL without a final slash, or undefined if it is no web address. */
export function readUrl(typed: string): string | undefined {
  try {
    const url = new URL(typed.includes("://") ? typed : `https://${typed.trim()}`);
    return /^https?:$/.test(url.protocol) ? url.origin + url.pathname.replace(/\/+$/, "") : undefined;
  } catch {
    return undefined;
  }
}

/** A link to a page, whose fragment is `e=ELECTION&c=CODE&b=BOARD` (voter.md, "The link"). */
import { fromHex } from "../protocol/bytes.ts";
import { plainCharacters, readSpelling } from "../protocol/code.ts";

export interface Link {
  /** The election's hash or fingerprint, or empty. */
  readonly election: string;
  readonly boards: readonly string[];
  readonly codes: readonly string[];
  readonly language: string;
  /** A test encryption to check. If it is empty, the page opens at the form that takes one. */
  readonly test?: string;
}

/** Reads a link, or its fragment alone. */
export function readLink(text: string): Link {
  const fields = new URLSearchParams(text.slice(text.indexOf("#") + 1).trim());
  return {
    election: fields.get("e") ?? "",
    boards: fields.getAll("b"),
    codes: fields.getAll("c"),
    language: fields.get("l") ?? "",
    ...(fields.has("t") && { test: fields.get("t") ?? "" }),
  };
}

/** Returns a link's fragment without its codes or test encryption, which is safe to leave in the address bar. */
export function publicFragment({ election, boards, language }: Omit<Link, "codes">): string {
  const fields = [["e", election], ...boards.map((board) => ["b", board]), ["l", language]];
  return `#${new URLSearchParams(fields.filter(([, value]) => value)).toString()}`;
}

/** Returns the bytes with which the election's identity must start. It throws a SpellingError for a bad fingerprint. */
export function readIdentity(typed: string): Uint8Array {
  const characters = plainCharacters(typed);
  return /^[0-9a-f]{64}$/i.test(characters) ? fromHex(characters) : readSpelling(characters);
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

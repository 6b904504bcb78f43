import { readLink } from "../client/link.ts";
import { parseCode, readSpelling, spell, SpellingError, type Code } from "../protocol/code.ts";
import type { Election } from "../protocol/manifest.ts";

/** A voting code, with its one spelling. */
export interface TypedCode extends Code {
  readonly text: string;
}

/** Reads a voting code as typed, or a whole pasted link. Otherwise it returns the key of what to tell the member. */
export function readCode(election: Election, typed: string): TypedCode | "codeLength" | "codeChecksum" {
  const text = readLink(typed).codes[0] ?? typed;
  try {
    const code = parseCode(election, text);
    return code.registrar < election.cards.registrar.length
      ? { ...code, text: spell(readSpelling(text)) }
      : "codeChecksum";
  } catch (error) {
    if (!(error instanceof SpellingError)) throw error;
    return error.reason === "checksum" ? "codeChecksum" : "codeLength";
  }
}

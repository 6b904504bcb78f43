import { readLink } from "../client/link.ts";
import { parseCode, plainCharacters, readSpelling, spell, SpellingError, type Code } from "../protocol/code.ts";
import type { Election } from "../protocol/manifest.ts";

/** A voting code, with its one spelling. */
export interface TypedCode extends Code {
  readonly text: string;
}

/** Returns the codes that were typed or pasted into one field, which may be several, or whole links. */
export function splitCodes(typed: string): string[] {
  const linked = typed.split(/\s+/).flatMap((word) => (word.includes("#") ? readLink(word).codes : []));
  if (linked.length > 0) return linked;
  const characters = plainCharacters(typed);
  const several = characters.length > 32 && characters.length % 32 === 0;
  return several ? (characters.match(/.{32}/g) ?? []).map((code) => code.replace(/.{4}(?=.)/g, "$&-")) : [typed];
}

/** Reads the first voting code in a field. Otherwise it returns the key of what to tell the member. */
export function readCode(election: Election, typed: string): TypedCode | "codeLength" | "codeChecksum" {
  const text = splitCodes(typed)[0] ?? "";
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

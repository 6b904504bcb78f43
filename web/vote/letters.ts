/** Joins the codes of a member's letters, whose links each open a tab of their own. */
import { acrossLetters } from "../client/memory.ts";
import { hex } from "../protocol/bytes.ts";
import type { Election } from "../protocol/manifest.ts";
import { readCode } from "../ui/code.ts";

export const goodCodes = (election: Election, texts: readonly string[]) =>
  texts.map((text) => readCode(election, text)).filter((code) => typeof code !== "string");

/**
 * Returns a link's codes after those of the same member's other letters: all as `typed`, and the good ones as `some`. It
 * keeps them for the next tab while any is missing. It returns nothing if the letters name different elections.
 */
export function joinLetters(election: Election, linked: readonly string[]) {
  const given = goodCodes(election, linked);
  const [waitingFor, ...waiting] = acrossLetters.read();
  const earlier = goodCodes(election, waiting).filter(
    ({ slot, registrar }) => slot === given[0]?.slot && given.every((code) => code.registrar !== registrar),
  );
  // A code's checksum covers too little of the election to stop a registrar who makes one up.
  if (earlier.length > 0 && waitingFor !== hex(election.id)) return undefined;
  const some = [...earlier, ...given].map(({ text }) => text);
  const partial = some.length > 0 && some.length < election.cards.registrar.length;
  if (partial) acrossLetters.write([hex(election.id), ...some]);
  return { some, typed: [...earlier.map(({ text }) => text), ...linked] };
}

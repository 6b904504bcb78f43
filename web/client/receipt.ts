/** The file in which a member keeps a receipt. No signature covers the words above its proof. */
import { ALL_RECEIPT_WORDS, OLD_RECEIPT_WORDS, type RECEIPT_WORDS } from "../locale/receipt.ts";
import type { Receipt } from "../protocol/checkpoint.ts";
import { squeeze } from "../protocol/receipt.ts";

/** Gives the words of one language. */
type Words = (key: keyof typeof RECEIPT_WORDS.en) => string;

/** What a file says, with its fingerprints spelt out. Before release 4 it did not give the ballot's, and before 5 no date. */
interface Facts {
  readonly title: string;
  readonly election: string;
  readonly ballot?: string;
  /** The day on which the device got the receipt, as in 2027-01-31. */
  readonly date?: string;
}

/** After a label that runs right to left, a code's first digits would go to its far end without a left-to-right mark. */
export const labelled = (label: string, code: string, rtl: boolean) => `${label}: ${rtl ? "\u200e" : ""}${code}`;

function heading({ title, election, ballot, date }: Facts, words: Words, rtl: boolean): string[] {
  const ballots = ballot ? [labelled(words("ballotFingerprint"), ballot, rtl)] : [];
  const dates = date ? [labelled(words("receiptDate"), date, rtl)] : [];
  return [title, labelled(words("fingerprint"), election, rtl), ...ballots, ...dates];
}

/** Returns the file that the page saves. */
export function receiptFile(facts: Facts, words: Words, rtl: boolean, proof: string): string {
  return [...heading(facts, words, rtl), "", words("savedTitle"), words("receiptHelp"), "", proof].join("\n");
}

/** Returns the file that `hustings vote` saved before release 5. It now saves the same as the page. */
function commandsFile(facts: Facts, index: number, proof: string): string {
  const saved = `Your ballot is saved, as entry ${index} of the public record. The text below proves it, and does not show your vote.`;
  return [...heading(facts, (key) => OLD_RECEIPT_WORDS[key], false), saved, "", proof].join("\n");
}

/**
 * Tells whether a text is exactly a checked proof, or a file that the page or the command would save with it under one of
 * the election's `titles`. Only its line ends and the space around it may differ: with any more freedom, even in its
 * spaces, a text can be made to say something else.
 */
export function isAsSaved(
  text: string,
  { text: proof, receipt }: { text: string; receipt: Receipt },
  { titles, election, ballot }: { titles: readonly string[]; election: string; ballot: string },
): boolean {
  // A line in an unknown signer's name is not checked, and can spell anything.
  if (proof.split("—").length - 1 !== receipt.signers.length + receipt.witnesses.length) return false;
  const given = text.replaceAll("\r\n", "\n").trim();
  // Nothing proves a date, so any will do.
  const date = given.match(/\d{4}-\d\d-\d\d$/gm)?.at(-1);
  const files = titles
    .flatMap((title) => [{ ballot, date }, { ballot }, {}].map((details) => ({ title, election, ...details })))
    .flatMap((facts) => [
      commandsFile(facts, receipt.index, proof),
      ...ALL_RECEIPT_WORDS.flatMap((words) =>
        [false, true].map((rtl) => receiptFile(facts, (key) => words[key], rtl, proof)),
      ),
    ]);
  return [proof, ...files].some((file) => file.trim() === given);
}

/** Tells whether a text prints a fingerprint under the label of another, however its lines are broken. */
export function misprints(text: string, { election, ballot }: Required<Pick<Facts, "election" | "ballot">>): boolean {
  const squeezed = squeeze(text);
  function printedUnder(label: string): string[] {
    const following = squeezed.split(squeeze(label)).slice(1);
    return following.flatMap((rest) => /^:?((?:\w{4}-){7}\w{4})/.exec(rest)?.[1] ?? []);
  }
  return ALL_RECEIPT_WORDS.some(
    (words) =>
      printedUnder(words.fingerprint).some((printed) => printed !== election) ||
      printedUnder(words.ballotFingerprint).some((printed) => printed !== ballot),
  );
}

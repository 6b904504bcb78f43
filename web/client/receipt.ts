import { RECEIPT_WORDS } from "../locale/receipt.ts";
import type { Receipt } from "../protocol/checkpoint.ts";
import { squeeze } from "../protocol/receipt.ts";

/** What is left of a fingerprint after a few of its characters have been changed. */
const LIKE_A_FINGERPRINT = /(-[0-9A-Z]{4}){3}/;

/**
 * No signature covers the words around a receipt. This tells whether they agree with it: if they give any fingerprint,
 * each must be one of the true ones, and some whole lines must be one of the election's titles.
 */
export function wordsAgree(text: string, titles: readonly string[], fingerprints: readonly string[]): boolean {
  const lines = text
    .split(/[\r\n]/)
    .map(squeeze)
    .filter(Boolean);
  const all = lines.join("");
  if (!LIKE_A_FINGERPRINT.test(all)) return true;
  let length = 0;
  const breaks = new Set([0, ...lines.map((line) => (length += line.length))]);
  const stands = (title: string) =>
    [...breaks].some((at) => all.startsWith(title, at) && breaks.has(at + title.length));
  const others = fingerprints.reduce((rest, known) => rest.replaceAll(known, " "), all);
  return !LIKE_A_FINGERPRINT.test(others) && titles.map(squeeze).some(stands);
}

/** The sentences in the file of `hustings vote`. */
const commandsWords = (index: number) =>
  `Your ballot is saved, as entry ${index} of the public record. The text below proves it, and does not show your vote.`;

/**
 * Tells whether a text holds anything but a checked receipt, some `facts` that are true of it, and the words that the page
 * and the command save with it.
 */
export function hasAddedWords(text: string, proof: { text: string; receipt: Receipt }, facts: readonly string[]) {
  const { index, signers, witnesses } = proof.receipt;
  const [body = "", ...signatures] = proof.text.split("—");
  // A line in an unknown signer's name is not checked, and can spell anything.
  if (signatures.length !== signers.length + witnesses.length) return true;
  const words = Object.values(RECEIPT_WORDS).flatMap((each) => Object.values(each));
  const known = [body, ...signatures, ...facts, ...words, commandsWords(index)].map(squeeze).filter(Boolean);
  known.sort((a, b) => b.length - a.length);
  return /[^ :—]/.test(known.reduce((rest, piece) => rest.replaceAll(piece, " "), squeeze(text)));
}

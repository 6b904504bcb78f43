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

/** A receipt without its white space. Every hash and signature has a fixed length, which shows where it starts. */
const SQUEEZED_RECEIPT =
  /c2sp\.org\/tlog-proof@v1extra([\w+/=]+?)index(\d{1,10}?)((?:[\w+/]{43}=){0,32})(hustings\/[0-9a-f]{64})(\d{1,10}?)([\w+/]{43}=)/;
const SQUEEZED_SIGNATURE = /((?:replica|witness)-\d\d??)([\w+/]{102}==|[\w+/]{91}=)/g;

/** What is left of a fingerprint after a few of its characters have been changed. */
const LIKE_A_FINGERPRINT = /(-[0-9A-Z]{4}){3}/;

const squeeze = (text: string) => text.replace(/[\p{White_Space}\p{Cf}>]/gu, "");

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

/**
 * Finds the receipt in a text, and gives it back its own lines. A printout or a mail breaks lines anywhere, and a saved
 * file has words for the member above it. A text with no receipt comes back as it is.
 */
export function findReceipt(text: string): string {
  // The words above it hold the election's title, which could be made to look like a receipt.
  const all = squeeze(text);
  const squeezed = all.slice(Math.max(0, all.lastIndexOf("c2sp.org/tlog-proof")));
  const found = SQUEEZED_RECEIPT.exec(squeezed);
  if (!found) return text;
  const [whole, entry, index, proof = "", origin, size, root] = found;
  const signatures = [...squeezed.slice(found.index + whole.length).matchAll(SQUEEZED_SIGNATURE)];
  return [
    "c2sp.org/tlog-proof@v1",
    `extra ${entry}`,
    `index ${index}`,
    ...(proof.match(/.{44}/g) ?? []),
    "",
    origin,
    size,
    root,
    "",
    ...signatures.map(([, name, signature]) => `— ${name} ${signature}`),
    "",
  ].join("\n");
}

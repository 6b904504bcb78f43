/**
 * Reads a meeting's published record. After the adjournment its nodes are gone, and this is how a phone that slept learns
 * what became of its last ballots. It reads whole logs, so no request shows which ballot it is looking for.
 */
import { tilePath, TILE_WIDTH, MAX_FILE_SIZE } from "../checker/record.ts";
import { proveBallot, type Board, type Proved } from "../client/board.ts";
import { first } from "../client/nodes.ts";
import { Cursor, equalBytes, fromUtf8 } from "../protocol/bytes.ts";
import { verifyCheckpoint } from "../protocol/checkpoint.ts";
import { kindNumber, parseEntry, type Entry, type Kind } from "../protocol/entry.ts";
import { at, generate, majority } from "../protocol/lists.ts";
import { inclusionProof, leafHash, treeRoot } from "../protocol/merkle.ts";

/** A second download of so large an answer would only slow the first. */
const HEDGE_MS = 15_000;

const isOf = (kind: Kind) => (entry: Uint8Array) => entry[0] === kindNumber(kind);

/** Returns a whole log that has an entry of one of the `last` kinds. It throws NoAnswer if no replica gives one. */
function readLog(board: Board, last: readonly Kind[], signal: AbortSignal) {
  async function ask(url: string, signal: AbortSignal) {
    const read = (path: string) => board.read(url, `/${path}`, MAX_FILE_SIZE, signal);
    const note = fromUtf8(await read("checkpoint"));
    const { size, root } = verifyCheckpoint(board.election, note);
    const entries: Uint8Array[] = [];
    for (let index = 0; entries.length < size; index++) {
      const width = Math.min(TILE_WIDTH, size - entries.length);
      const bundle = new Cursor(await read(tilePath("entries", index, width)), "R3");
      entries.push(...generate(width, () => bundle.sized()));
    }
    const leaves = entries.map(leafHash);
    if (!equalBytes(treeRoot(leaves), root)) throw new RangeError("the entries do not hash into the signed root");
    if (!last.some((kind) => entries.some(isOf(kind)))) throw new RangeError("the log is not whole");
    return { note, entries, leaves };
  }
  return first({ urls: board.urls("board"), ask, belief: Infinity, hedgeMs: HEDGE_MS }, signal);
}

/** Returns each notice of an adjourned meeting, and whether its round was filed as void. */
export async function readNotices(meeting: Board, signal: AbortSignal) {
  const { election } = meeting;
  const { entries } = await readLog(meeting, ["adjourn"], signal);
  const all = <K extends Kind>(kind: K) =>
    entries.filter(isOf(kind)).map((entry) => parseEntry(election, entry) as Entry<K>);
  const voids = all("filed").filter(({ isVoid }) => isVoid);
  const isVoid = (round: number) =>
    voids.filter(({ number }) => number === round).length >= majority(election.cards.board.length);
  return all("notice").map((notice) => ({ notice, isVoid: isVoid(notice.number) }));
}

const base64 = (bytes: Uint8Array) => btoa(String.fromCharCode(...bytes));

/** Returns the ballot under a credential in a round that is over, with a receipt made from the log, or undefined if there is none. */
export async function readBallot(
  round: Board,
  credential: Uint8Array,
  signal: AbortSignal,
): Promise<Proved<"ballot"> | undefined> {
  const { election } = round;
  const { note, entries, leaves } = await readLog(round, ["close", "void"], signal);
  const index = entries.findIndex(
    (entry) =>
      isOf("ballot")(entry) && equalBytes((parseEntry(election, entry) as Entry<"ballot">).credential, credential),
  );
  if (index < 0) return undefined;
  const proof = inclusionProof(leaves, index).map(base64);
  const lines = ["c2sp.org/tlog-proof@v1", `extra ${base64(at(entries, index))}`, `index ${index}`, ...proof, "", note];
  return proveBallot(election, credential, lines.join("\n"));
}

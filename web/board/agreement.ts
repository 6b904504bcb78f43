/** Proves, from their signed checkpoints, that the replicas show one log. */
import { TILE_WIDTH, tilePath } from "../checker/record.ts";
import type { Board } from "../client/board.ts";
import { MAX_RECEIPT_SIZE, within } from "../client/nodes.ts";
import { equalBytes, fromUtf8, split } from "../protocol/bytes.ts";
import { verifyCheckpoint } from "../protocol/checkpoint.ts";
import { isConsistent, leftSize, treeRoot, type Tree } from "../protocol/merkle.ts";
import { REPORT_MS } from "./status.ts";

export interface Agreement {
  /** By replica. One that gave no good checkpoint is missing. */
  readonly replicas: ReadonlyMap<number, { readonly size: number; readonly agrees: boolean }>;
  /** Two checkpoints of one size have different roots. */
  readonly forked: boolean;
}

/** Builds the proof that a tree of `size` leaves begins with the tree of `prefix` leaves, from its tiles. */
export function consistencyProof(prefix: number, size: number, read: (path: string) => Promise<Uint8Array>) {
  async function root(from: number, to: number): Promise<Uint8Array> {
    const height = 31 - Math.clz32(to - from);
    if (2 ** height !== to - from) {
      return treeRoot([await root(from, from + 2 ** height), await root(from + 2 ** height, to)]);
    }
    const level = Math.floor(height / 8);
    const [start, end] = [from / TILE_WIDTH ** level, to / TILE_WIDTH ** level];
    const index = Math.floor(start / TILE_WIDTH);
    const width = Math.min(TILE_WIDTH, Math.floor(size / TILE_WIDTH ** level) - index * TILE_WIDTH);
    const hashes = split(await read(tilePath(level, index, width)), 32);
    return treeRoot(hashes.slice(start - index * TILE_WIDTH, end - index * TILE_WIDTH));
  }
  async function proof(from: number, to: number): Promise<Uint8Array[]> {
    if (to === prefix) return from === 0 ? [] : [await root(from, to)];
    const middle = from + leftSize(to - from);
    return prefix <= middle
      ? [...(await proof(from, middle)), await root(middle, to)]
      : [...(await proof(middle, to)), await root(from, middle)];
  }
  return prefix === 0 ? Promise.resolve([]) : proof(0, size);
}

export async function readAgreement(board: Board, signal: AbortSignal): Promise<Agreement> {
  const get = (url: string, path: string, limit: number) =>
    within(REPORT_MS, signal, (signal) => board.read(url, path, limit, signal));
  const shown: (Tree & { replica: number; url: string })[] = [];
  await Promise.allSettled(
    [...board.urls("board")].map(async ([replica, url]) => {
      const note = fromUtf8(await get(url, "/checkpoint", MAX_RECEIPT_SIZE));
      shown.push({ ...verifyCheckpoint(board.election, note), replica, url });
    }),
  );
  const [longest] = shown.sort((a, b) => b.size - a.size);
  const replicas = new Map<number, { size: number; agrees: boolean }>();
  if (!longest) return { replicas, forked: false };

  const tiles = new Map<string, Promise<Uint8Array>>();
  const read = (path: string) => {
    const tile = tiles.get(path) ?? get(longest.url, `/${path}`, 32 * TILE_WIDTH);
    tiles.set(path, tile);
    return tile;
  };
  for (const tree of shown) {
    const proof = await consistencyProof(tree.size, longest.size, read).catch(() => []);
    replicas.set(tree.replica, { size: tree.size, agrees: isConsistent(tree, longest, proof) });
  }
  return { replicas, forked: shown.some((a) => shown.some((b) => a.size === b.size && !equalBytes(a.root, b.root))) };
}

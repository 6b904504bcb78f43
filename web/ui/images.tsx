/**
 * The logo and the candidates' photographs, which the manifest names by hash. A page works without them.
 *
 * They are fetched one at a time, in the manifest's order. Requests in the order of the screen, or as the member moves
 * on, would tell a host where that member lingered and in which order they see the candidates.
 */
import { useState } from "preact/hooks";
import type { Board } from "../client/board.ts";
import { folders, readByHash } from "../client/files.ts";
import { Busy, chance, first, NoAnswer, Proven, Refusal, scoped, sleep } from "../client/nodes.ts";
import { majority } from "../protocol/lists.ts";
import { useListeners } from "./watch.ts";

const MAX_IMAGE_SIZE = 256 * 1024;
/** A second request for so large an answer would only slow the first. */
const HEDGE_MS = 30_000;
const FIRST_PAUSE_MS = 2000;
const LONGEST_PAUSE_MS = 60_000;
/** An image that has failed so often is overdue. It goes to the end of the queue, and the others are shown without it. */
const TRIES = 2;

type Hashes = readonly (string | undefined)[];

/** The URL of each image that has been checked, by its hash. It is empty for one that most hosts lack. */
const settled = new Map<string, string>();
/** The images to fetch, in order. The first is on its way. */
const queue = new Map<string, Board>();
const overdue = new Set<string>();
const arrivals = new EventTarget();
/** An image is of use to the next member too, so only the end of the page ends a fetch. */
const { signal: forEver } = new AbortController();

/** Returns an image's URL as `settled` holds it, or nothing if it is to be tried again. */
async function fetchImage(board: Board, hash: string): Promise<string | undefined> {
  const hosts = board.urls(board.asked);
  const ask = (folder: string, signal: AbortSignal) =>
    readByHash(folder, hash, MAX_IMAGE_SIZE, signal).catch((error: unknown) => {
      // A busy host sheds pictures first, and asking the others would only move the load.
      throw error instanceof Busy ? new Proven() : error;
    });
  const question = { urls: folders(hosts.values()), ask, belief: majority(hosts.size), hedgeMs: HEDGE_MS };
  try {
    const bytes = await first(question, forEver);
    return URL.createObjectURL(new Blob([bytes.slice()], { type: "application/octet-stream" }));
  } catch (error) {
    if (error instanceof Refusal) return "";
    if (error instanceof NoAnswer || error instanceof Proven) return undefined;
    throw error;
  }
}

async function emptyQueue(): Promise<void> {
  let pause = FIRST_PAUSE_MS;
  for (const [hash, board] of queue) {
    let url: string | undefined;
    for (let tries = 0; tries < TRIES && url === undefined; tries++) {
      if (tries > 0 || overdue.has(hash)) {
        await rest(pause);
        pause = Math.min(2 * pause, LONGEST_PAUSE_MS);
      }
      url = await fetchImage(board, hash);
    }
    queue.delete(hash);
    if (url === undefined) {
      overdue.add(hash);
      queue.set(hash, board);
    } else {
      settled.set(hash, url);
      pause = FIRST_PAUSE_MS;
    }
    arrivals.dispatchEvent(new Event("image"));
  }
}

function rest(milliseconds: number): Promise<unknown> {
  return scoped(forEver, ({ signal }) =>
    Promise.race([
      sleep(milliseconds * (1 + chance()), signal),
      new Promise((resolve) => addEventListener("online", resolve, { signal })),
    ]),
  );
}

/** Adds images to the queue. `hashes` must be in the manifest's order. */
export function fetchImages(board: Board, hashes: Hashes): void {
  const idle = queue.size === 0;
  for (const hash of hashes) if (hash && !settled.has(hash)) queue.set(hash, board);
  if (idle) void emptyQueue();
}

/** Takes an image that needs no fetching, as on the officer's page. */
export function giveImage(hash: string, url: string): void {
  settled.set(hash, url);
  arrivals.dispatchEvent(new Event("image"));
}

/** Returns the URLs of some images once all have been fetched, so that a slow line favours no candidate. */
export function useImages(hashes: Hashes): ReadonlyMap<string, string> {
  const [, setCount] = useState(0);
  useListeners((signal) => arrivals.addEventListener("image", () => setCount((n) => n + 1), { signal }), []);
  const awaited = (hash?: string) => hash && !settled.has(hash) && !overdue.has(hash);
  return hashes.some(awaited) ? new Map() : settled;
}

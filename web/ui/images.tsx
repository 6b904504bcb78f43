/** The logo and the candidates' photographs, which the manifest names by hash. A page works without them. */
import { sha256 } from "@noble/hashes/sha2.js";
import { useState } from "preact/hooks";
import type { Board } from "../client/board.ts";
import { NoAnswer, Refusal } from "../client/nodes.ts";
import { hex } from "../protocol/bytes.ts";
import { useTask } from "./watch.ts";

const MAX_IMAGE_SIZE = 256 * 1024;

/** The URL of each image that has been fetched and checked, by its hash. */
const fetched = new Map<string, string>();

async function fetchImage(board: Board, hash: string, signal: AbortSignal): Promise<void> {
  function read(bytes: Uint8Array) {
    if (hex(sha256(bytes)) !== hash) throw new RangeError("not the image that the manifest names");
    fetched.set(hash, URL.createObjectURL(new Blob([bytes.slice()], { type: "application/octet-stream" })));
  }
  await board.get(`/chunk/${hash}`, MAX_IMAGE_SIZE, read, signal).catch((error: unknown) => {
    if (!(error instanceof NoAnswer || error instanceof Refusal)) throw error;
  });
}

/**
 * Fetches images one at a time, and returns the URLs of those that have come.
 *
 * `hashes` must be in the manifest's order. Requests in the order of the screen, or as the member scrolls, would tell a
 * replica the order in which that member sees the candidates, and with it a way to recognise their ranking.
 */
export function useImages(
  board: Board | undefined,
  hashes: readonly (string | undefined)[],
): ReadonlyMap<string, string> {
  const [, setCount] = useState(0);
  useTask(
    async (signal) => {
      for (const hash of hashes) {
        if (!board || !hash || fetched.has(hash)) continue;
        await fetchImage(board, hash, signal);
        setCount(fetched.size);
      }
    },
    console.warn,
    [board, hashes.join()],
  );
  return fetched;
}

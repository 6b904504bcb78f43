/** The static files that every voter loads (site.md). Each comes from the page's own host if it can, and is checked. */
import { sha256 } from "@noble/hashes/sha2.js";
import { hex } from "../protocol/bytes.ts";
import { call, Refusal } from "./nodes.ts";
import { HOME, sendForFile } from "./route.ts";

/** Returns the folders that hold the files: the page's own, and each of some replicas'. */
export function folders(replicas: Iterable<string>): Map<number, string> {
  return new Map([...new Set([...HOME, ...[...replicas].map((url) => `${url}/`)])].entries());
}

export function readFile(url: string, limit: number, signal: AbortSignal): Promise<Uint8Array> {
  return call(url, limit, signal, undefined, sendForFile);
}

/** Reads the file with a hash from one folder. Other bytes count as no file. */
export async function readByHash(folder: string, hash: string, limit: number, signal: AbortSignal) {
  const bytes = await readFile(`${folder}file/${hash}`, limit, signal);
  if (hex(sha256(bytes)) !== hash) throw new Refusal("not-found");
  return bytes;
}

/** The static files that every voter loads (site.md). Each comes from the page's own host if it can, and is checked. */
import { sha256 } from "@noble/hashes/sha2.js";
import { equalBytes, hex, join } from "../protocol/bytes.ts";
import { MAX_MANIFEST_SIZE } from "../protocol/manifest.ts";
import { call, NoAnswer, Refusal, scoped } from "./nodes.ts";
import { HOME, sendForFile } from "./route.ts";

/** An object store that may not list its files answers 403 for one that it lacks. */
const NO_SUCH_FILE = [403, 404, 410];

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

/**
 * Tells whether the page's own host serves the manifest of another election than the one whose identity starts with
 * some bytes. A host that has only the page denies none. It throws NoAnswer until the host has said which it is.
 */
export async function ownHostDenies(identity: Uint8Array, signal: AbortSignal): Promise<boolean> {
  const [home] = HOME;
  if (!home) return false;
  const request = { url: `${home}manifest`, limit: MAX_MANIFEST_SIZE };
  const { status, parts = [] } = await scoped(signal, (life) => sendForFile(request, life)).catch((cause: unknown) => {
    throw new NoAnswer("the page's host is silent", { cause });
  });
  if (NO_SUCH_FILE.includes(status)) return false;
  if (status !== 200) throw new NoAnswer(`the page's host answers ${status}`);
  const body = join(parts);
  // Some hosts answer every path with a page of HTML.
  if (/^\s*</.test(new TextDecoder().decode(body))) return false;
  return !equalBytes(sha256(body).subarray(0, identity.length), identity);
}

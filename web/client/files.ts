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

/** A path that a server reads as a browser does. With `%2F` or `;` in it, the two disagree on the page's folder. */
const PLAIN_PATH = /^(\/([\w.~-]|%20|%[89a-f][\da-f])+)*\/?$/i;

/** Returns the manifest that a folder of the page's host holds. It throws NoAnswer until the host has said if there is one. */
async function manifestIn(folder: string, signal: AbortSignal): Promise<Uint8Array | undefined> {
  const request = { url: `${folder}manifest`, limit: MAX_MANIFEST_SIZE };
  const { status, parts = [] } = await scoped(signal, (life) => sendForFile(request, life)).catch((cause: unknown) => {
    throw new NoAnswer("the page's host is silent", { cause });
  });
  if (NO_SUCH_FILE.includes(status)) return undefined;
  if (status !== 200) throw new NoAnswer(`the page's host answers ${status}`);
  const body = join(parts);
  // Some hosts answer every path with a page of HTML.
  return /^\s*</.test(new TextDecoder().decode(body)) ? undefined : body;
}

/**
 * Tells whether the page's own host serves the manifest of another election than the one whose identity starts with
 * some bytes. A host that has only the page denies none. A link chooses the page's path, and a host may give the page
 * for any path below its folder, so the folders above are looked at too.
 */
export async function ownHostDenies(identity: Uint8Array, signal: AbortSignal): Promise<boolean> {
  const [home] = HOME;
  if (!home) return false;
  if (!PLAIN_PATH.test(location.pathname)) return true;
  for (let folder = new URL(home); ; folder = new URL("..", folder)) {
    const manifest = await manifestIn(folder.href, signal);
    if (manifest) return !equalBytes(sha256(manifest).subarray(0, identity.length), identity);
    if (folder.pathname === "/") return false;
  }
}

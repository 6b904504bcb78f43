import { verifyAddresses, type AddressBook } from "../protocol/addresses.ts";
import { fromUtf8, join } from "../protocol/bytes.ts";
import { partyName } from "../protocol/manifest.ts";
import { MAX_FILE_SIZE } from "./record.ts";
import { Unavailable, type Source } from "./sources.ts";

/** A server that sends nothing for this long is passed over. */
const SILENCE_MS = 15_000;
const TIMEOUT_MS = 120_000;
const LONGEST_PAUSE_S = 10;

/** Fetches a file once, and never from the browser's cache, which may hold another election's under the same URL. */
async function download(url: URL): Promise<Uint8Array> {
  const abort = new AbortController();
  const giveUp = (after: number) => setTimeout(() => abort.abort(new Error("the server took too long")), after);
  const deadline = giveUp(TIMEOUT_MS);
  let silence = giveUp(SILENCE_MS);
  try {
    const { ok, status, headers, body } = await fetch(url, {
      signal: abort.signal,
      credentials: "omit",
      cache: "no-store",
    });
    const pause = Math.min(Number(headers.get("Retry-After")) || 0, LONGEST_PAUSE_S);
    if (!ok)
      throw new Unavailable(`the server answered ${status}`, status >= 500 || status === 429 ? pause : undefined);
    const reader = body?.getReader();
    const parts: Uint8Array[] = [];
    for (let part, size = 0; (part = (await reader?.read())?.value); parts.push(part)) {
      size += part.length;
      if (size > MAX_FILE_SIZE) throw new Unavailable("it is larger than any file of a record");
      clearTimeout(silence);
      silence = giveUp(SILENCE_MS);
    }
    return join(parts);
  } catch (error) {
    throw error instanceof Unavailable
      ? error
      : new Unavailable(error instanceof Error ? error.message : String(error), 0);
  } finally {
    [deadline, silence].forEach(clearTimeout);
    abort.abort();
  }
}

/** Reads the record that a replica or any web server has under an absolute URL. */
export function httpSource(url: string): Source {
  const base = url.endsWith("/") ? url : `${url}/`;
  return {
    name: base,
    // A proxy may keep a tile for ever, so its URL names the election.
    read: (path, election) => download(new URL(path.startsWith("tile/") ? `${path}?election=${election}` : path, base)),
    async peers(election) {
      const { nodes } = JSON.parse(fromUtf8(await download(new URL("network", base)))) as { nodes: AddressBook };
      verifyAddresses(election, nodes);
      const urls = election.cards.board.map((_, index) => nodes[partyName("board", index)]?.public ?? "");
      return urls.filter((each) => /^https?:\/\//.test(each)).map(httpSource);
    },
  };
}

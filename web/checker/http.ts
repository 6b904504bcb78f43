import { join } from "../protocol/bytes.ts";
import { MAX_FILE_SIZE, type Source } from "./record.ts";

const TRIES = 6;
const TIMEOUT_MS = 120_000;
const LONGEST_PAUSE_S = 10;

class Refusal extends Error {}

async function readBody({ body }: Response): Promise<Uint8Array> {
  const reader = body?.getReader();
  const parts: Uint8Array[] = [];
  let size = 0;
  for (let part = await reader?.read(); part?.value; part = await reader?.read()) {
    size += part.value.length;
    if (size > MAX_FILE_SIZE) throw new Refusal("it is larger than any file of a record");
    parts.push(part.value);
  }
  return join(parts);
}

/** Fetches a file. It asks again after `busy`, a server's error or a broken connection. */
async function download(url: URL): Promise<Uint8Array> {
  for (let tries = 1; ; tries++) {
    const abort = new AbortController();
    const timer = setTimeout(() => abort.abort(new Error("the server took too long")), TIMEOUT_MS);
    let pause = 0.1 * 2 ** tries;
    try {
      const response = await fetch(url, { signal: abort.signal, credentials: "omit" });
      if (response.ok) return await readBody(response);
      pause = Math.min(Number(response.headers.get("Retry-After")) || pause, LONGEST_PAUSE_S);
      const lasting = response.status < 500 && response.status !== 429;
      throw new (lasting ? Refusal : Error)(`the server answered ${response.status}`);
    } catch (error) {
      if (error instanceof Refusal || tries === TRIES) throw error;
    } finally {
      clearTimeout(timer);
      abort.abort();
    }
    await new Promise((resolve) => setTimeout(resolve, 1000 * pause));
  }
}

/** Reads the record that a replica or any web server has under an absolute URL. */
export function httpSource(url: string): Source {
  const base = url.endsWith("/") ? url : `${url}/`;
  return { read: (path) => download(new URL(path, base)) };
}

/** One request and its answer. No request carries a referrer or follows a redirect. */
import { SILENCE_MS } from "./timings.ts";

/** Above the size of any receipt or problem. */
export const MAX_RECEIPT_SIZE = 128 * 1024;

export interface Request {
  readonly url: string;
  /** The most bytes of a success that are read. */
  readonly limit: number;
  /** A request with a body is a POST. */
  readonly body?: Uint8Array;
}

/** An answer that is too long has no parts. */
export interface Answer {
  readonly status: number;
  readonly parts?: Uint8Array[];
  /** An intake node's word on the number of withdrawals and corrections. */
  readonly changes?: number;
  /** A front's word on the slot, as JSON. */
  readonly slot?: string | null;
  /** The issuers' words on the crowd, in base64. */
  readonly crowd?: string | null;
}

export const ANONYMOUS: RequestInit = {
  credentials: "omit",
  referrerPolicy: "no-referrer",
  redirect: "error",
  cache: "no-store",
};

/** Sends a request. It has no header of its own, so it needs no preflight. */
export async function exchange(
  { url, limit, body }: Request,
  life: AbortController,
  init = ANONYMOUS,
  onHeaders?: (headers: Headers, tookMs: number) => void,
): Promise<Answer> {
  // A slow answer may take as long as it needs, so long as it keeps coming.
  const watch = () => setTimeout(() => life.abort(), SILENCE_MS);
  let timer = watch();
  try {
    const post = body && { method: "POST", body: body.slice() };
    const began = performance.now();
    const response = await fetch(url, { ...init, ...post, signal: life.signal });
    onHeaders?.(response.headers, performance.now() - began);
    const { status, headers } = response;
    const reader = response.body?.getReader();
    const parts: Uint8Array[] = [];
    let room = response.ok ? limit : MAX_RECEIPT_SIZE;
    for (let part; (part = (await reader?.read())?.value); parts.push(part)) {
      if ((room -= part.length) < 0) return { status };
      clearTimeout(timer);
      timer = watch();
    }
    const [changes, slot, crowd] = ["Changes", "Slot", "Crowd"].map((name) => headers.get(`Hustings-${name}`));
    return { status, parts, changes: Number(changes), slot, crowd };
  } finally {
    clearTimeout(timer);
    life.abort();
  }
}

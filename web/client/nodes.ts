/**
 * Asks nodes that may be slow, dead or lying (voter.md, "What the device believes"). No request carries a cookie or a
 * referrer, or follows a redirect.
 */
import { randomBytes } from "@noble/hashes/utils.js";
import { fromUtf8, join } from "../protocol/bytes.ts";

/** Above the time for which a node holds a request. */
const SILENCE_MS = 12_000;
/** The wait before one more node is asked as well. It allows for a phone's first handshake. */
const HEDGE_MS = 1000;
const LONGEST_PAUSE_MS = 5000;
/** Above the size of any receipt or problem. */
export const MAX_RECEIPT_SIZE = 128 * 1024;

/** A node's reason for saying no. From `gather`, it is what enough nodes say. */
export class Refusal extends Error {
  constructor(
    readonly reason: string,
    readonly receipt = "",
  ) {
    super(reason);
  }
}

/** A refusal with proof, which is believed at once. */
export class Proven extends Error {}

/** Too few nodes gave an answer to use or believe. */
export class NoAnswer extends Error {}

/** Returns a uniform number from 0 up to 1. */
export function chance(): number {
  return new DataView(randomBytes(4).buffer).getUint32(0) / 2 ** 32;
}

export function sleep(milliseconds: number, signal: AbortSignal): Promise<void> {
  return new Promise((resolve, reject) => {
    signal.throwIfAborted();
    const wake = () => {
      clearTimeout(timer);
      signal.removeEventListener("abort", wake);
      if (signal.aborted) reject(signal.reason as Error);
      else resolve();
    };
    const timer = setTimeout(wake, milliseconds);
    signal.addEventListener("abort", wake);
  });
}

/** Runs `work` with a signal of its own, which also ends with `outer` and when the work is over. */
export async function scoped<T>(outer: AbortSignal, work: (scope: AbortController) => Promise<T>): Promise<T> {
  outer.throwIfAborted();
  const scope = new AbortController();
  const end = () => scope.abort();
  outer.addEventListener("abort", end);
  try {
    return await work(scope);
  } finally {
    outer.removeEventListener("abort", end);
    end();
  }
}

export function parseJson(bytes: Uint8Array): unknown {
  return JSON.parse(fromUtf8(bytes));
}

function refusalIn(body: Uint8Array): Error {
  const { code, receipt } = parseJson(body) as Record<string, unknown>;
  if (typeof code !== "string" || code === "busy") return new NoAnswer();
  return new Refusal(code, typeof receipt === "string" ? receipt : "");
}

const ANONYMOUS = { credentials: "omit", referrerPolicy: "no-referrer", redirect: "error", cache: "no-store" } as const;

/** Posts bytes in a request that outlives the page. It has no header of its own, so it needs no preflight. */
export function postAndLeave(url: string, body: Uint8Array): Promise<Response> {
  return fetch(url, { ...ANONYMOUS, method: "POST", body: body.slice(), keepalive: true });
}

/** Makes one request, a POST if it has a body, and returns an answer of at most `limit` bytes. */
export function call(url: string, limit: number, signal: AbortSignal, body?: Uint8Array): Promise<Uint8Array> {
  return scoped(signal, async (scope) => {
    // A slow answer may take as long as it needs, so long as it keeps coming.
    const watch = () => setTimeout(() => scope.abort(), SILENCE_MS);
    let timer = watch();
    try {
      const response = await fetch(url, {
        ...(body && { method: "POST", body: body.slice() }),
        ...ANONYMOUS,
        signal: scope.signal,
      });
      const reader = response.body?.getReader();
      const parts: Uint8Array[] = [];
      let room = response.ok ? limit : MAX_RECEIPT_SIZE;
      for (let part; (part = (await reader?.read())?.value); parts.push(part)) {
        if ((room -= part.length) < 0) throw new NoAnswer("the answer is too long");
        clearTimeout(timer);
        timer = watch();
      }
      if (!response.ok) throw refusalIn(join(parts));
      return join(parts);
    } finally {
      clearTimeout(timer);
    }
  });
}

export interface Question<T> {
  /** Each node's URL, by its index. */
  readonly urls: ReadonlyMap<number, string>;
  /** Returns a checked answer, or throws. */
  readonly ask: (url: string, signal: AbortSignal) => Promise<T>;
  /** The number of nodes that must repeat a refusal. */
  readonly belief: number;
}

/** Asks each node at most once, in a random order, until `answers` holds `need` answers. */
export function gather<T>(question: Question<T>, answers: Map<number, T>, need: number, signal: AbortSignal) {
  const waiting = [...question.urls].filter(([node]) => !answers.has(node));
  const refusals: string[] = [];
  const asking = new Set<Promise<void>>();

  return scoped(signal, async (scope) => {
    let believed: Error | undefined;
    function askNext() {
      const [node, url] = waiting.splice(Math.floor(chance() * waiting.length), 1)[0] ?? [];
      if (node === undefined || url === undefined) return;
      const request = question
        .ask(url, scope.signal)
        .then((answer) => {
          if (answers.size < need && !scope.signal.aborted) answers.set(node, answer);
        })
        .catch((error: unknown) => {
          if (error instanceof Proven) believed = error;
          if (!(error instanceof Refusal)) return;
          refusals.push(error.reason);
          if (refusals.filter((reason) => reason === error.reason).length >= question.belief) believed ??= error;
        })
        .finally(() => asking.delete(request));
      asking.add(request);
    }

    while (answers.size < need) {
      signal.throwIfAborted();
      if (believed) throw believed;
      while (waiting.length > 0 && answers.size + asking.size < need) askNext();
      if (asking.size === 0) throw new NoAnswer();
      const hedge = sleep(HEDGE_MS, scope.signal).then(() => "silence");
      if ((await Promise.race([...asking, hedge])) === "silence") askNext();
    }
  });
}

/** Returns the first good answer. */
export async function first<T>(question: Question<T>, signal: AbortSignal): Promise<T> {
  const answers = new Map<number, T>();
  await gather(question, answers, 1, signal);
  return [...answers.values()][0] as T;
}

/** Repeats an attempt, with growing pauses, for as long as it throws NoAnswer. */
export async function persist<T>(attempt: () => Promise<T>, signal: AbortSignal): Promise<T> {
  for (let pause = 1000; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MS)) {
    try {
      return await attempt();
    } catch (error) {
      if (!(error instanceof NoAnswer)) throw error;
    }
    await sleep(pause * (1 + chance()), signal);
  }
}

/** Returns the unchecked receipt that comes with a `taken` refusal, and throws any other error again. */
export function earlierReceipt(error: unknown): string {
  if (error instanceof Refusal && error.reason === "taken") return error.receipt;
  throw error;
}

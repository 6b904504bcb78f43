/** Asks nodes that may be slow, dead or lying (voter.md, "What the device believes"). */
import { fromUtf8, join } from "../protocol/bytes.ts";
import { chance, demote, rank, send } from "./route.ts";

export { MAX_RECEIPT_SIZE } from "./exchange.ts";
export { chance };

/** The wait before one more node is asked as well, which doubles each time. It allows for a phone's first handshake. */
const HEDGE_MS = 1000;
/** The longest wait that a timer allows. */
const NEVER_MS = 2 ** 31 - 1;
/** The pause after a round doubles too. At twice the longest, it is still well inside the shortest grace period. */
const FIRST_PAUSE_MS = 500;
const LONGEST_PAUSE_MS = 2000;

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

/** A node has too much to do. */
export class Busy extends NoAnswer {}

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

/** Makes one request, a POST if it has a body, and returns an answer of at most `limit` bytes. */
export async function call(url: string, limit: number, signal: AbortSignal, body?: Uint8Array, way = send) {
  const { status, parts } = await scoped(signal, (life) => way({ url, limit, body }, life));
  if (!parts) throw new NoAnswer("the answer is too long");
  if (status === 429 || status === 503) throw new Busy();
  if (status > 299) throw refusalIn(join(parts));
  return join(parts);
}

export interface Question<T> {
  /** Each node's URL, by its index. */
  readonly urls: ReadonlyMap<number, string>;
  /** Returns a checked answer, or throws. */
  readonly ask: (url: string, signal: AbortSignal) => Promise<T>;
  /** The number of nodes that must repeat a refusal. */
  readonly belief: number;
  /** Whether a further node is asked only when one has failed. */
  readonly patient?: boolean;
}

/** Asks each node at most once, in the page's order, until `answers` holds `need` answers. */
export function gather<T>(question: Question<T>, answers: Map<number, T>, need: number, signal: AbortSignal) {
  const waiting = [...question.urls].filter(([node]) => !answers.has(node));
  waiting.sort(([, a], [, b]) => rank(a) - rank(b));
  const refusals: string[] = [];
  const asking = new Set<Promise<void>>();

  return scoped(signal, async (scope) => {
    let believed: Error | undefined;
    function askNext() {
      const [node, url] = waiting.shift() ?? [];
      if (node === undefined || url === undefined) return;
      const request = question
        .ask(url, scope.signal)
        .then((answer) => {
          if (answers.size < need && !scope.signal.aborted) answers.set(node, answer);
        })
        .catch((error: unknown) => {
          if (error instanceof Proven) believed = error;
          else if (!(error instanceof Refusal || signal.aborted)) demote(url);
          if (!(error instanceof Refusal)) return;
          refusals.push(error.reason);
          if (refusals.filter((reason) => reason === error.reason).length >= question.belief) believed ??= error;
        })
        .finally(() => asking.delete(request));
      asking.add(request);
    }

    for (let patience = HEDGE_MS; answers.size < need;) {
      signal.throwIfAborted();
      if (believed) throw believed;
      while (waiting.length > 0 && answers.size + asking.size < need) askNext();
      if (asking.size === 0) throw new NoAnswer();
      const hedge = waiting.length > 0 && !question.patient ? patience : NEVER_MS;
      if (await Promise.race([...asking, sleep(hedge, scope.signal).then(() => true)])) {
        askNext();
        patience *= 2;
      }
    }
  });
}

/** Returns the first good answer. */
export async function first<T>(question: Question<T>, signal: AbortSignal): Promise<T> {
  const answers = new Map<number, T>();
  await gather(question, answers, 1, signal);
  return [...answers.values()][0] as T;
}

/** Repeats an attempt, with growing pauses, for as long as it throws NoAnswer. `stuck` is called now and then. */
export async function persist<T>(attempt: () => Promise<T>, signal: AbortSignal, stuck?: () => void): Promise<T> {
  for (let round = 0; ; round++) {
    try {
      return await attempt();
    } catch (error) {
      if (!(error instanceof NoAnswer)) throw error;
    }
    if (round % 4 === 1) stuck?.();
    await sleep(Math.min(FIRST_PAUSE_MS * 2 ** round, LONGEST_PAUSE_MS) * (1 + chance()), signal);
  }
}

/** Returns the unchecked receipt that comes with a `taken` refusal, and throws any other error again. */
export function earlierReceipt(error: unknown): string {
  if (error instanceof Refusal && error.reason === "taken") return error.receipt;
  throw error;
}

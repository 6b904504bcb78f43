/** What a device asks the fronts so that it can finish after the closing time (voter.md, "The stamp"). */
import { hex } from "../protocol/bytes.ts";
import type { Code } from "../protocol/code.ts";
import { hasStamps, isTimely, makeArrival, parseStamp, type Stamp } from "../protocol/stamp.ts";
import type { Board } from "./board.ts";
import {
  call,
  first,
  MAX_RECEIPT_SIZE,
  NoAnswer,
  parseJson,
  persist,
  Proven,
  Refusal,
  scoped,
  within,
} from "./nodes.ts";
import type { Poll } from "./poll.ts";
import { ANSWER_MS } from "./timings.ts";

/** Says how the poll stands: as it is `known`, or once a node has been asked. */
export interface PollSource {
  readonly known: () => Poll;
  readonly ask: (signal: AbortSignal) => Promise<Poll>;
}

const givesStamps = ({ phase, stopped }: Poll) => phase === "open" && !stopped;

/** Asks one front after another. Since two may lie, only a majority's refusal as too late ends the round early. */
async function askDoors(board: Board, askDoor: (url: string) => Promise<Stamp>, signal: AbortSignal): Promise<Stamp> {
  const { urls, belief } = board.nodes("issuer");
  const late = new Set<string>();
  const ask = (url: string) =>
    askDoor(url).catch((error: unknown) => {
      if (error instanceof Refusal && error.reason === "too-late") late.add(url);
      throw late.size >= belief ? new Proven() : error;
    });
  return first({ urls, ask, belief: Infinity }, signal).catch((error: unknown) => {
    throw error instanceof Proven ? new NoAnswer("most fronts say that the member is late") : error;
  });
}

/** Asks until it has a timely stamp, or the poll is proved to give none. */
export async function obtainStamp(board: Board, codes: readonly Code[], source: PollSource, signal: AbortSignal) {
  const { election } = board;
  if (!hasStamps(election)) return undefined;
  const arrival = makeArrival(election, codes);
  async function request(url: string, signal: AbortSignal): Promise<Stamp> {
    const answer = await call(`${url}/stamp?election=${hex(election.id)}`, MAX_RECEIPT_SIZE, signal, arrival);
    const stamp = parseStamp(election, answer, arrival);
    // The front may know of an extension that this page does not.
    if (isTimely(stamp, source.known().deadline) || isTimely(stamp, (await source.ask(signal)).deadline)) return stamp;
    throw new RangeError("the stamp is dated after the closing time");
  }
  return scoped(signal, ({ signal: life }) => {
    // A request outlasts its round, since a front that has given its stamp before a stop or the cutoff gives no second one after it.
    const unrefused = new Map<string, Promise<Stamp>>();
    function ask(url: string): Promise<Stamp> {
      const answer = unrefused.get(url) ?? request(url, life);
      unrefused.set(url, answer);
      answer.catch(() => unrefused.delete(url));
      return answer;
    }
    const lastAnswers = () => Promise.any(unrefused.values()).catch(() => undefined);
    return persist(async (signal) => {
      if (!givesStamps(source.known())) return lastAnswers();
      try {
        return await askDoors(board, ask, signal);
      } catch (error) {
        if (error instanceof NoAnswer && !givesStamps(await source.ask(signal))) return lastAnswers();
        throw error;
      }
    }, life);
  });
}

/** The fronts' word on the grace period. It is `over` if a majority of the groups say so, and `leftMs` is the least that any gives it. */
export async function askGrace(board: Board, signal: AbortSignal): Promise<{ over: boolean; leftMs: number }> {
  const { urls, belief } = board.nodes("issuer");
  async function ask(url: string): Promise<number> {
    const body = await within(2 * ANSWER_MS, signal, (signal) => board.read(url, "/door", MAX_RECEIPT_SIZE, signal));
    const { grace_ms } = parseJson(body) as { grace_ms?: unknown };
    if (typeof grace_ms !== "number") throw new NoAnswer("the front has not dated the last call");
    return grace_ms;
  }
  const answers = await Promise.allSettled([...urls.values()].map(ask));
  const left = answers.flatMap((answer) => (answer.status === "fulfilled" ? [answer.value] : []));
  if (left.length < belief) throw new NoAnswer("too few fronts say how much of the grace period is left");
  return { over: left.filter((ms) => ms <= 0).length >= belief, leftMs: Math.max(0, Math.min(...left)) };
}

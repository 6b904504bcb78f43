/** Asks the fronts whether to go on with a cast, and waits in their lines (voter.md, "Waiting for a turn"). */
import { utf8 } from "../protocol/bytes.ts";
import { majority } from "../protocol/lists.ts";
import { MAX_LIST_SIZE, type Board } from "./board.ts";
import { Busy, first, MAX_RECEIPT_SIZE, NoAnswer, parseJson, Proven, Refusal, sleep, type Question } from "./nodes.ts";
import { demote, rank } from "./route.ts";
import { LINE_HEDGE_MS, lineRest, readyHedge } from "./timings.ts";

/** The place of a member who has yet to claim. It outlasts any one front, and needs no ticket. */
export interface Place {
  /** When they began to wait, by `performance.now`. */
  readonly since: number;
  /** It hears that others came first. */
  readonly onQueued: () => void;
}

interface Ready {
  readonly turn: string;
  readonly claim_ms: unknown;
  readonly poll?: readonly string[];
}

/** A front's word that no ballot could be saved now. */
class Shut extends Refusal {}

/**
 * Returns the first good answer of a front. A majority includes an honest one, so the page waits for no more than that
 * at once, and takes their word that all is shut. Its next round then goes to the same fronts, on the same connections.
 */
async function askFronts<T>(board: Board, askOne: Question<T>["ask"], hedgeMs: number, signal: AbortSignal) {
  const most = majority(board.election.cards.issuer.length);
  const shut = new Set<string>();
  const ask = async (url: string, signal: AbortSignal) => {
    shut.delete(url);
    try {
      return { url, answer: await askOne(url, signal) };
    } catch (error) {
      if (error instanceof Shut) shut.add(url);
      throw shut.size < most ? error : new Proven();
    }
  };
  try {
    const fronts = board.nodes("issuer");
    const { url, answer } = await first({ ...fronts, ask, hedgeMs, most }, signal);
    // The claim goes to the front that answered.
    for (const other of fronts.urls.values()) if (rank(other) < rank(url)) demote(other);
    return answer;
  } catch (error) {
    throw error instanceof Proven ? new Shut("outage") : error;
  }
}

/**
 * Tells whether a group says that a ballot could be saved now. If most say that none could, the poll is also held open. With a `place`,
 * it also waits until there is room for the claim. `onNews` checks and keeps a list of entries about the poll.
 */
export async function awaitTurn(
  board: Board,
  news: { readonly known: () => string | number; readonly onNews: (list: Uint8Array) => void },
  place: Place | undefined,
  signal: AbortSignal,
): Promise<boolean> {
  async function mayClaim(url: string, signal: AbortSignal, query = ""): Promise<boolean> {
    const body = await board.read(url, `/ready?known=${news.known()}${query}`, MAX_LIST_SIZE, signal);
    const { turn, claim_ms, poll } = parseJson(body) as Ready;
    if (poll) news.onNews(utf8(JSON.stringify(poll)));
    if (turn === "wait") return false;
    if (turn === "go") {
      board.usualClaimMs = Number(claim_ms) || 0;
      if (place) board.queuedSince = place.since;
      return true;
    }
    throw new Shut("outage");
  }
  const askReplica = (url: string, signal: AbortSignal) =>
    board.read(url, "/can-cast", MAX_RECEIPT_SIZE, signal).then(
      () => true,
      (error: unknown) => {
        throw error instanceof Busy ? new Refusal("outage") : error;
      },
    );
  const askOnce = (role: "issuer" | "board") => {
    const hedgeMs = readyHedge(board.roundTripMs);
    if (role === "issuer") return askFronts(board, mayClaim, hedgeMs, signal);
    return first({ ...board.nodes(role), ask: askReplica, hedgeMs }, signal);
  };
  const standInLine = (since: number, queued: number) => async (url: string, signal: AbortSignal) => {
    while (!(await mayClaim(url, signal, `&waited=${Math.round(performance.now() - since)}`)))
      await sleep(lineRest(performance.now() - queued), signal);
  };
  try {
    if (!place || !board.fronted) {
      await board.askClaimSide(askOnce);
    } else if (!(await askOnce("issuer"))) {
      place.onQueued();
      await askFronts(board, standInLine(place.since, performance.now()), LINE_HEDGE_MS, signal);
    }
    return true;
  } catch (error) {
    if (error instanceof Refusal || error instanceof NoAnswer) return false;
    throw error;
  }
}

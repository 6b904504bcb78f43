/** Gets the issuers' signature on a credential (voter.md, "Getting the credential"). */
import { makeClaim, type Terms } from "../protocol/ballot.ts";
import { equalBytes, split } from "../protocol/bytes.ts";
import type { Code } from "../protocol/code.ts";
import { isShare, unblind, type Blinding } from "../protocol/credential.ts";
import { parseEntry, type Entry } from "../protocol/entry.ts";
import { at } from "../protocol/lists.ts";
import type { Election } from "../protocol/manifest.ts";
import type { Stamp } from "../protocol/stamp.ts";
import { prove, type Board, type Proved } from "./board.ts";
import { call, earlierReceipt, gather, MAX_RECEIPT_SIZE, persist, Proven, Refusal, within } from "./nodes.ts";
import { frameReady, leaveHome, send as sendFromPage } from "./route.ts";
import { ANSWER_MS, claimHedge } from "./timings.ts";

const SHARE_SIZE = 48;
/** The frame comes with the page, so it is there long before a member can claim. */
const FRAME_MS = 10_000;

/** Proof that the slot was claimed with another secret. */
export class Used extends Proven {
  constructor(readonly claim: Proved<"claim">) {
    super("the slot was claimed with another secret");
  }
}

/** The ballot has a change that the member has not seen, so their claim is sent no more. */
export class Outdated extends Proven {}

/** Gives a claim its terms. */
export interface TermsSource {
  /** It throws Outdated if the member must first see a change. */
  now(): Terms;
  /** Learns of later terms than those that an issuer has refused. It throws NoAnswer unless some node proves them. */
  renew(refused: Terms, issuer: string, signal: AbortSignal): Promise<unknown>;
  /** Asks how the poll stands. */
  ask(signal: AbortSignal): Promise<unknown>;
  /** Tells whether the closing time or the officer's stop has come, as far as the page knows. */
  isClosing?(): boolean;
}

/** These refusals of a claim end nothing, and only have the device look for news of the poll. */
const asksForNewTerms = (error: unknown) =>
  error instanceof Refusal && (error.reason === "out-of-order" || error.reason === "changed");

const isTooLate = (error: unknown) => error instanceof Refusal && error.reason === "too-late";

/** Too many issuers gave wrong shares for the rest to make a credential. */
export class BadIssuers extends Error {}

/** Returns the unchecked shares in one issuer's answer, each with its author. */
export function readShares({ manifest, cards }: Election, answer: Uint8Array): [number, Uint8Array][] {
  const parts = split(answer, 1 + SHARE_SIZE).slice(0, manifest.issuer_threshold);
  return parts.filter((part) => at(part, 0) < cards.issuer.length).map((part) => [at(part, 0), part.subarray(1)]);
}

/** Fails unless a replica proves that no claim with this deadline can follow. An earlier last call does not. */
function proveOver(board: Board, deadline: number, signal: AbortSignal): Promise<void> {
  const isOver = (entry: Entry) => entry.kind !== "last-call" || entry.deadline >= deadline || entry.deadline === 0; // A stop sets it to 0.
  const read = (found: Uint8Array[]) => {
    if (!found.some((entry) => isOver(parseEntry(board.election, entry)))) throw new RangeError("the poll is open");
  };
  return board.entries(["last-call", "close"], read, signal);
}

/**
 * Sends a claim until it has a checked signature. It throws Used, Outdated, BadIssuers or a Refusal if there will be none.
 * The claim carries the member's `stamp` only once that may be needed, since it costs the board time and room.
 */
export async function obtainSignature(
  board: Board,
  codes: readonly Code[],
  blinding: Blinding,
  source: TermsSource,
  signal: AbortSignal,
  stamp?: Stamp,
) {
  const { election } = board;
  await within(FRAME_MS, signal, (): Promise<unknown> => frameReady); // Without it, the slot would be spent in vain.
  const keys = await board.keys(at(codes, 0).class, signal);
  // Terms only count the changes, so those from before a restore could pass under the new key.
  if (board.restored) await persist((signal) => source.ask(signal), signal);
  const since = board.queuedSince ?? performance.now();
  let late = false;
  const way: typeof sendFromPage = async (request, life) => {
    const answer = await sendFromPage(request, life);
    board.crowd = answer.crowd;
    return answer;
  };
  const send = async (url: string, signal: AbortSignal): Promise<Uint8Array> => {
    const terms = { ...source.now(), stamp: late || source.isClosing?.() ? stamp : undefined };
    const entry = makeClaim(election, keys, codes, blinding.blinded, terms);
    const waited = Math.round(performance.now() - since);
    const query = waited < ANSWER_MS ? "" : `?waited=${waited}`;
    try {
      return await call(`${url}/claim${query}`, MAX_RECEIPT_SIZE, signal, entry, way);
    } catch (error) {
      if (isTooLate(error) && terms.stamp !== stamp) late = true;
      else if (asksForNewTerms(error)) await source.renew(terms, url, signal);
      else throw error;
      return send(url, signal);
    }
  };
  const ask = (url: string, signal: AbortSignal) =>
    send(url, signal).catch((error: unknown) => {
      const earlier = prove(election, "claim", earlierReceipt(error));
      const rival = earlier.entry.slot === at(codes, 0).slot && !equalBytes(earlier.entry.blinded, blinding.blinded);
      throw rival ? new Used(earlier) : new RangeError("the receipt shows no rival claim");
    });

  const threshold = election.manifest.issuer_threshold;
  const unasked = new Set(board.urls("issuer").keys());
  const belief = Math.min(unasked.size, election.cards.issuer.length - threshold + 1);
  const hedgeMs = claimHedge(board.roundTripMs, board.usualClaimMs);
  // These have each been checked, after some shares made no signature.
  const right = new Map<number, Uint8Array>();
  for (;;) {
    const missing = Math.max(0, threshold - right.size);
    const need = Math.min(1, missing);
    if (unasked.size < need) throw new BadIssuers();
    const answers = new Map<number, Uint8Array>();
    const left = (urls: Map<number, string>) => new Map([...urls].filter(([issuer]) => unasked.has(issuer)));
    const attempt = (urls: Map<number, string>, signal: AbortSignal): Promise<void> =>
      gather({ urls: left(urls), ask, belief, hedgeMs }, answers, need, signal).catch(async (error: unknown) => {
        if (!isTooLate(error)) throw error;
        if (stamp) await board.entries(["close"], (found) => at(found, 0), signal);
        else if (source.now().deadline > 0) await proveOver(board, source.now().deadline, signal);
        throw error;
      });
    await board.persist("issuer", attempt, signal);
    const fresh = [...answers].flatMap(([, answer]) => readShares(election, answer));
    const shares = [...right, ...fresh.filter(([issuer]) => !right.has(issuer))];
    const signature = unblind(election, blinding, new Map(shares.slice(0, threshold)), keys.credential);
    if (signature) {
      leaveHome();
      return signature;
    }
    if (need === 0) throw new BadIssuers();
    for (const issuer of answers.keys()) unasked.delete(issuer);
    for (const [issuer, share] of fresh) {
      if (isShare(election, blinding, share, at(keys.publicShares, issuer))) right.set(issuer, share);
    }
  }
}

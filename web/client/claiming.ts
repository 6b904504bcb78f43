/** Gets the issuers' signature on a credential (voter.md, "Getting the credential"). */
import { makeClaim } from "../protocol/ballot.ts";
import { equalBytes } from "../protocol/bytes.ts";
import type { Code } from "../protocol/code.ts";
import { isShare, unblind, type Blinding } from "../protocol/credential.ts";
import { at } from "../protocol/lists.ts";
import { prove, type Board, type Proved } from "./board.ts";
import { call, earlierReceipt, gather, MAX_RECEIPT_SIZE, persist, Proven } from "./nodes.ts";

/** Proof that the slot was claimed with another secret. */
export class Used extends Proven {
  constructor(readonly claim: Proved<"claim">) {
    super("the slot was claimed with another secret");
  }
}

/** Too many issuers gave wrong shares for the rest to make a credential. */
export class BadIssuers extends Error {}

/** Sends a claim until it has a checked signature. It throws Used, BadIssuers or a Refusal if there will be none. */
export async function obtainSignature(board: Board, codes: readonly Code[], blinding: Blinding, signal: AbortSignal) {
  const { election } = board;
  const keys = await board.keys(at(codes, 0).class, signal);
  const entry = makeClaim(election, keys, codes, blinding.blinded);
  const ask = (url: string, signal: AbortSignal) =>
    call(`${url}/claim`, MAX_RECEIPT_SIZE, signal, entry).catch((error: unknown) => {
      const earlier = prove(election, "claim", earlierReceipt(error));
      const rival = earlier.entry.slot === at(codes, 0).slot && !equalBytes(earlier.entry.blinded, blinding.blinded);
      throw rival ? new Used(earlier) : new RangeError("the receipt shows no rival claim");
    });

  const need = election.manifest.issuer_threshold;
  const urls = board.urls("issuer");
  const belief = urls.size - need + 1;
  const shares = new Map<number, Uint8Array>();
  while (urls.size >= need) {
    await persist(() => gather({ urls, ask, belief }, shares, need, signal), signal);
    const signature = unblind(election, blinding, shares, keys.credential);
    if (signature) return signature;
    const liars = [...shares].filter(
      ([node, share]) => !isShare(election, blinding, share, at(keys.publicShares, node)),
    );
    if (liars.length === 0) break;
    for (const [node] of liars) {
      shares.delete(node);
      urls.delete(node);
    }
  }
  throw new BadIssuers();
}

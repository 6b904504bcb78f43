/**
 * One member's vote, from the codes to the receipt (voter.md). It can stop at any point and go on in another tab:
 *  1. The secret is stored before any claim is sent, and is never replaced.
 *  2. A ballot is stored before it is sent, and the same bytes are sent until they have a receipt.
 *  3. A ballot is called saved only with a checked receipt.
 *  4. Once it has the credential, it names the slot to nobody again, so that an early claim stays apart from the cast.
 *
 * It never looks a ballot up on the board, since the replica that was asked about the slot could then link the two.
 */
import { sha256 } from "@noble/hashes/sha2.js";
import { randomBytes } from "@noble/hashes/utils.js";
import { makeBallot, makeClaim } from "../protocol/ballot.ts";
import { equalBytes, fromUtf8, hex, join, uint, utf8 } from "../protocol/bytes.ts";
import type { Code } from "../protocol/code.ts";
import { isShare, unblind } from "../protocol/credential.ts";
import { parseEntry, type Entry } from "../protocol/entry.ts";
import { at, generate, majority } from "../protocol/lists.ts";
import type { Election } from "../protocol/manifest.ts";
import type { Marks } from "../protocol/marks.ts";
import { prove, type Board, type Proved } from "./board.ts";
import type { Encryption } from "./encryption.ts";
import { call, chance, first, gather, MAX_RECEIPT_SIZE, persist, Proven, Refusal, sleep } from "./nodes.ts";
import { derive, newSecret, parseRecoveryCode, recoveryCode } from "./secret.ts";
import { ITEMS, Wallet } from "./wallet.ts";

const LONGEST_GAP_MS = 5000;

/** Draws the wait before a cast. It stays well inside the grace period, so a claim at the last call can still vote. */
export function drawGap(graceSeconds: number): number {
  return chance() * Math.min(LONGEST_GAP_MS, (1000 * graceSeconds) / 4);
}

/** Proof that the slot was claimed with another secret. */
export class Used extends Proven {
  constructor(readonly claim: Proved<"claim">) {
    super("the slot was claimed with another secret");
  }
}

/** Too many issuers gave wrong shares for the rest to make a credential. */
export class BadIssuers extends Error {}

/** A saved ballot: the one just cast, the one from an `earlier` visit, or an `other` one that came first. */
export interface Saved {
  readonly ballot: Proved<"ballot">;
  readonly which: "this" | "earlier" | "other";
}

interface Credential {
  readonly key: bigint;
  readonly signature: Uint8Array;
}

export class Voter {
  readonly election: Election;
  private readonly wallet: Wallet;
  private orderSeed: Uint8Array = randomBytes(32);
  private claiming?: Promise<Credential>;

  /** `codes` has one code from each registrar, in their order. All that the voter does ends with `signal`. */
  constructor(
    readonly board: Board,
    private readonly codes: readonly Code[],
    private readonly signal: AbortSignal,
  ) {
    this.election = board.election;
    this.wallet = new Wallet(board.election, codes);
  }

  /** Returns the ballot that this browser has a receipt for. */
  async saved(): Promise<Saved | undefined> {
    const text = await this.wallet.get("receipt");
    return text && { ballot: prove(this.election, "ballot", fromUtf8(text)), which: "earlier" };
  }

  /** Returns the ballot that was cast from this browser and has no receipt yet. */
  pending(): Promise<Uint8Array | undefined> {
    return this.wallet.get("pending");
  }

  /** Tells whether this browser's secret has claimed the slot. It throws Used if another has. */
  async hasClaimed(): Promise<boolean> {
    if (await this.wallet.get("signature")) return true;
    const claim = await persist(() => this.board.claim(this.codes, false, this.signal), this.signal);
    if (!claim) return false;
    const secret = (await this.wallet.get("restored")) ?? (await this.wallet.get("secret"));
    if (!secret || !this.made(claim.entry, secret)) throw new Used(claim);
    return true;
  }

  async recoveryCode(): Promise<string> {
    return recoveryCode(this.election, await this.secret());
  }

  /** Takes over from the device that made a claim. It tells whether this is that device's recovery code. */
  async restore(claim: Proved<"claim">, typed: string): Promise<boolean> {
    const secret = parseRecoveryCode(this.election, typed);
    if (!this.made(claim.entry, secret)) return false;
    await this.wallet.keepFirst("restored", secret);
    return true;
  }

  /** Reads this device's seed for the order of candidates, which it draws at the member's first visit. */
  async loadOrder(): Promise<void> {
    this.orderSeed = await this.wallet.keepFirst("order", this.orderSeed);
  }

  /**
   * Returns the options of a contest in the order to show them. Rankings are published, and many follow the order on
   * the screen, so the order must owe nothing to the codes: whoever holds them could otherwise recognise the ballot.
   */
  order(contest: number): number[] {
    const options = generate(at(this.election.layout.contests, contest).options, (i) => i + 1);
    if (!at(this.election.manifest.contests, contest).shuffle) return options;
    const tickets = options.map((option) => hex(sha256(join([this.orderSeed, uint(4, contest), uint(4, option)]))));
    return options.sort((a, b) => (at(tickets, a - 1) < at(tickets, b - 1) ? -1 : 1));
  }

  async draft(): Promise<Marks | undefined> {
    const packed = await this.wallet.get("draft");
    return packed && this.election.layout.unpack(packed);
  }

  /** Stores the marks so far. They are packed, so their size tells nothing. */
  keepDraft(marks: Marks): Promise<void> {
    return this.wallet.put("draft", this.election.layout.pack(marks));
  }

  /** Claims the credential, once. It throws Used, BadIssuers or a Refusal if there will be none. */
  claim(): Promise<Credential> {
    return (this.claiming ??= this.obtain().catch((error: unknown) => {
      this.claiming = undefined;
      throw error;
    }));
  }

  /** Binds an encryption to the credential, and stores the ballot in place of the marks. */
  async seal({ ciphertext, r }: Encryption): Promise<Uint8Array> {
    const [{ key, signature }, keys] = [await this.claim(), await this.board.keys(this.signal)];
    const ballot = makeBallot(this.election, keys.ballot, { ciphertext, r, credentialSecret: key, signature });
    await this.wallet.put("pending", ballot);
    await this.wallet.erase("draft");
    return ballot;
  }

  /** Sends a sealed ballot until it has a receipt, or most intake nodes give one Refusal. */
  async cast(ballot: Uint8Array): Promise<Saved> {
    const { election, signal } = this;
    const { credential } = parseEntry(election, ballot) as Entry<"ballot">;
    const ask = async (url: string, signal: AbortSignal): Promise<Saved> => {
      const text = await call(`${url}/ballot`, MAX_RECEIPT_SIZE, signal, ballot).then(fromUtf8, earlierReceipt);
      const saved = prove(election, "ballot", text);
      if (!equalBytes(saved.entry.credential, credential)) throw new RangeError("the receipt is for someone else");
      return { ballot: saved, which: equalBytes(saved.receipt.entry, ballot) ? "this" : "other" };
    };
    const urls = this.board.urls("intake");
    await sleep(drawGap(election.manifest.grace_seconds), signal);
    const saved = await persist(() => first({ urls, ask, belief: majority(urls.size) }, signal), signal);
    try {
      await this.wallet.put("receipt", utf8(saved.ballot.text));
      await this.wallet.erase("pending", "draft");
    } catch {
      // The ballot is saved all the same, and a next visit gets the receipt again by sending it again.
    }
    return saved;
  }

  /** Erases all that this browser holds for the member. */
  forget(): Promise<void> {
    return this.wallet.erase(...ITEMS);
  }

  private async secret(): Promise<Uint8Array> {
    return (await this.wallet.get("restored")) ?? this.wallet.keepFirst("secret", newSecret());
  }

  private made(claim: Entry<"claim">, secret: Uint8Array): boolean {
    return equalBytes(claim.blinded, derive(this.election, secret).blinding.blinded);
  }

  private async obtain(): Promise<Credential> {
    const { election, signal } = this;
    const { key, blinding } = derive(election, await this.secret());
    // The wallet authenticates its items, and a signature goes in only once it is checked.
    const kept = await this.wallet.get("signature");
    if (kept) return { key, signature: kept };
    const keys = await this.board.keys(signal);
    const entry = makeClaim(election, this.codes, blinding.blinded);
    const ask = (url: string, signal: AbortSignal) =>
      call(`${url}/claim`, MAX_RECEIPT_SIZE, signal, entry).catch((error: unknown) => {
        const earlier = prove(election, "claim", earlierReceipt(error));
        const rival =
          earlier.entry.slot === at(this.codes, 0).slot && !equalBytes(earlier.entry.blinded, blinding.blinded);
        throw rival ? new Used(earlier) : new RangeError("the receipt shows no rival claim");
      });

    const need = election.manifest.issuer_threshold;
    const urls = this.board.urls("issuer");
    const belief = urls.size - need + 1;
    const shares = new Map<number, Uint8Array>();
    while (urls.size >= need) {
      await persist(() => gather({ urls, ask, belief }, shares, need, signal), signal);
      const signature = unblind(election, blinding, shares, keys.credential);
      if (signature) return { key, signature: await this.wallet.keepFirst("signature", signature) };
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
}

/** Returns the unchecked receipt that comes with a `taken` refusal, and throws any other error again. */
function earlierReceipt(error: unknown): string {
  if (error instanceof Refusal && error.reason === "taken") return error.receipt;
  throw error;
}

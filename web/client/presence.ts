/**
 * A key that lasts only while a member is at the page. The history of a shared browser keeps their links, and so opens
 * their wallet. What the next person must not see is therefore stored under this key too.
 *
 * Tabs pass it on in the name of a Web Lock, which the browser keeps in memory, and drops when the tab ends in any way.
 */
import { xchacha20poly1305 } from "@noble/ciphers/chacha.js";
import { managedNonce } from "@noble/ciphers/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { randomBytes } from "@noble/hashes/utils.js";
import { fromHex, hex } from "../protocol/bytes.ts";
import { AWAY_MS, lastLock } from "./memory.ts";
import { takeCarried } from "./reload.ts";

/** A page without HTTPS has none. Its other tabs then start with no marks. */
const webLocks = () => navigator.locks as LockManager | undefined;

const freshKey = () => hex(randomBytes(32));

const cipher = (key: string) => managedNonce(xchacha20poly1305)(fromHex(key));

function decrypt(key: string, sealed: Uint8Array): Uint8Array | undefined {
  try {
    return cipher(key).decrypt(sealed);
  } catch {
    return undefined; // It was sealed under another key.
  }
}

export class Presence {
  /** The one whose key this tab last used. */
  private static latest?: Presence;
  private key = freshKey();
  private readonly prefix: string;
  private withdraw?: () => void;
  private ended = false;

  /** The key is for the visit with a tag, and goes when `signal` ends. */
  constructor(
    tag: string,
    private readonly signal: AbortSignal,
  ) {
    this.prefix = `hustings/v1/presence/${tag}/${lastLock.read().join()}`;
    const reloaded = this.keyIn(takeCarried());
    if (reloaded) this.use(reloaded);
  }

  /** Returns what a reload is to carry. Must be called as the page is left, before the visit ends. */
  static forReload(): string {
    const { latest } = Presence;
    return latest && !latest.signal.aborted ? latest.offerUntil(Infinity) : takeCarried();
  }

  /** Names this presence, and gives its PIN. It stays the same across a reload. */
  get id(): string {
    if (!this.withdraw) this.share();
    return hex(sha256(fromHex(this.key)));
  }

  /** Forgets the key for good, since whoever is at the page from now on may not be the member. */
  end(): void {
    this.ended = true;
    this.withdraw?.();
    this.key = freshKey();
  }

  seal(bytes: Uint8Array): Uint8Array {
    if (!this.withdraw) this.share();
    return cipher(this.key).encrypt(bytes);
  }

  open(sealed: Uint8Array): Uint8Array | undefined {
    return decrypt(this.key, sealed);
  }

  /** Takes over the key that opens some bytes, from another tab. A tab that has ended its own would never lock again. */
  async find(sealed: Uint8Array): Promise<void> {
    if (this.open(sealed)) return;
    const locks = await webLocks()?.query().catch(console.warn);
    const key = locks?.held?.map(({ name = "" }) => this.keyIn(name)).find((key) => key && decrypt(key, sealed));
    if (key && !this.ended) this.use(key);
  }

  /** Returns the key in an offer that is for this visit, and still stands. */
  private keyIn(offer: string): string | undefined {
    const [prefix, key, until] = offer.split(" ");
    return prefix === this.prefix && Date.now() < Number(until) ? key : undefined;
  }

  private use(key: string): void {
    this.key = key;
    this.share();
  }

  private share(): void {
    const { signal } = this;
    if (signal.aborted) return;
    Presence.latest = this;
    if (!this.withdraw) {
      document.addEventListener("visibilitychange", () => this.share(), { signal });
      signal.addEventListener("abort", () => this.withdraw?.());
    }
    const withdrawLast = this.withdraw;
    const withdrawn = new Promise<void>((resolve) => (this.withdraw = resolve));
    const hold = () => {
      withdrawLast?.();
      return withdrawn;
    };
    // A hidden tab may be frozen before it can lock itself.
    const until = document.visibilityState === "hidden" ? Date.now() + AWAY_MS : Infinity;
    webLocks()?.request(this.offerUntil(until), { mode: "shared" }, hold).catch(console.warn);
  }

  private offerUntil(time: number): string {
    return `${this.prefix} ${this.key} ${time}`;
  }
}

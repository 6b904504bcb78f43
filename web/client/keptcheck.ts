/**
 * The one place where a check code is kept (voter.md, "Keeping the check code").
 *  1. It is in the tab's memory, and so outlasts any visit or screen. It is stored only between two of the tab's pages.
 *  2. It is sealed under something that its member can give again, and the next person cannot: their voting codes, or
 *     their PIN if the browser's history holds those codes.
 *  3. It goes with the tab, with a lock by hand in any tab, with another member's visit, or some time after its own.
 */
import { xchacha20poly1305 } from "@noble/ciphers/chacha.js";
import { managedNonce } from "@noble/ciphers/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { fromHex, fromUtf8, hex, utf8 } from "../protocol/bytes.ts";
import { acrossPages, AWAY_MS, CHECK_CODE_MS, isLockedSince, ownDevice, wrongPins } from "./memory.ts";

const PIN_TRIES = 3;

/** What opens a check code: a key that the voting codes give, or the `id` of the member's `Presence`, which gives a PIN. */
export type Opener = { readonly key: Uint8Array } | { readonly presence: string };

interface Kept {
  readonly tag: string;
  /** The last lock by hand before its visit began. */
  readonly lock: string;
  readonly sealed: string;
  /** The hash of the presence under whose PIN it is sealed, if it is. */
  readonly presence?: string;
  readonly wrongPins: number;
  /** It has no end while its visit lasts. */
  readonly until?: number;
}

let kept: Kept | undefined;

const hash = (text: string) => sha256(utf8(text));
const cipher = managedNonce(xchacha20poly1305);

/** Returns the four digits by which a member can show later that a presence was theirs. */
export const pinOf = (presence: string) => String(BigInt(`0x${presence}`) % 10_000n).padStart(4, "0");

const keyOf = (opener: Opener) => ("key" in opener ? opener.key : hash(pinOf(opener.presence)));
const nameOf = (opener: Opener) => ("key" in opener ? undefined : hex(hash(opener.presence)));

function current(): Kept | undefined {
  if (kept && (Date.now() >= (kept.until ?? Infinity) || isLockedSince(kept.lock))) kept = undefined;
  return kept;
}

function unseal({ sealed }: Kept, key: Uint8Array): string | undefined {
  try {
    return fromUtf8(cipher(key).decrypt(fromHex(sealed)));
  } catch {
    return undefined; // It is for another ballot, or another PIN.
  }
}

function startClock(): void {
  kept &&= { ...kept, until: kept.until ?? Date.now() + CHECK_CODE_MS };
}

/** Keeps the check code of the visit with a tag, which lasts until `visit` ends. */
export function keepCheckCode(tag: string, lock: string, code: string, opener: Opener, visit: AbortSignal): void {
  const sealed = hex(cipher(keyOf(opener)).encrypt(utf8(code)));
  kept = { tag, lock, sealed, presence: nameOf(opener), wrongPins: kept?.wrongPins ?? 0 };
  if (visit.aborted) startClock();
  visit.addEventListener("abort", startClock);
}

/** Returns the check code, if `opener` is the one that it was kept under. */
export function openCheckCode(opener: Opener): string | undefined {
  const now = current();
  return now && now.presence === nameOf(opener) ? unseal(now, keyOf(opener)) : undefined;
}

/** Erases the check code, unless it is that of the visit with some tag. */
export function dropCheckCode(unlessOf?: string): void {
  if (kept?.tag !== unlessOf) kept = undefined;
}

/** All tabs count together, since the next person could open the member's link in many. */
const countWrongPins = (now: Kept) => Math.max(now.wrongPins, wrongPins(now.presence).read().length);

/** Says what would bring the check code back, if anything. */
export function checkCodeNeeds(): "codes" | "pin" | undefined {
  const now = current();
  if (!now?.presence) return now && "codes";
  return countWrongPins(now) < PIN_TRIES ? "pin" : undefined;
}

/** Returns the check code for the right PIN, and counts a wrong one. */
export function tryPin(pin: string): string | undefined {
  if (checkCodeNeeds() !== "pin" || !kept) return undefined;
  const code = unseal(kept, hash(pin));
  if (code) return code;
  kept = { ...kept, wrongPins: countWrongPins(kept) + 1 };
  wrongPins(kept.presence).write(Array<string>(kept.wrongPins).fill("wrong"));
  return undefined;
}

/**
 * Passes the check code on to the tab's next page. A browser also saves what a closed tab stored, for whoever reopens it.
 *  - A tab that is known to be closing stores nothing.
 *  - An own device has the voting codes at hand, so the seal does not stop its household. Only a load that begins at once
 *    gets the code. A member who comes Back later has it from the page that the browser has kept.
 */
export function carryCheckCode(): void {
  const [until, carried] = acrossPages.read();
  const loadBegan = Date.now() - performance.now();
  if (carried && loadBegan < Number(until)) kept = JSON.parse(carried) as Kept;
  let announced = false;
  function arrive() {
    announced = false;
    acrossPages.write([]);
  }
  function leave({ persisted }: PageTransitionEvent) {
    startClock();
    const now = current();
    const navigating = announced || persisted;
    // Only a browser that announces every navigation tells a closing tab from a reload.
    if (!now || (!navigating && "onpageswap" in window)) return;
    const lifetime = navigating && !ownDevice.read().includes(now.tag) ? CHECK_CODE_MS : AWAY_MS;
    acrossPages.write([String(Date.now() + lifetime), JSON.stringify(now)]);
  }
  arrive();
  addEventListener("pageshow", arrive);
  addEventListener("pageswap", () => (announced = true));
  addEventListener("pagehide", leave);
}

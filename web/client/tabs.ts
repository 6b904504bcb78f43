/**
 * Keeps a browser's tabs in step. A tab tells the others of a change by writing a fresh value to local storage. A phone
 * may freeze a tab so that it hears nothing, so each tab also looks again whenever the member returns to it.
 */
import { randomBytes } from "@noble/hashes/utils.js";
import { hex } from "../protocol/bytes.ts";
import { lastChange, lastLock } from "./memory.ts";

const fresh = () => [hex(randomBytes(8))];

/** Calls `listener` whenever the member comes back to this tab, until `signal` ends. */
export function onReturn(listener: () => void, signal: AbortSignal): void {
  const returned = () => !document.hidden && listener();
  document.addEventListener("visibilitychange", returned, { signal });
  addEventListener("focus", returned, { signal });
}

/** Calls `listener` once the page has been hidden for some time. A frozen tab hears that before it is seen again. */
export function onAbsence(milliseconds: number, listener: () => void, signal: AbortSignal): void {
  let hiddenAt = Infinity;
  function look() {
    if (Date.now() - hiddenAt >= milliseconds) listener();
    hiddenAt = document.visibilityState === "hidden" ? Math.min(hiddenAt, Date.now()) : Infinity;
  }
  const timer = setInterval(look, 1000);
  signal.addEventListener("abort", () => clearInterval(timer));
  document.addEventListener("visibilitychange", look, { signal });
  look();
}

/** Calls `listener` whenever another tab may have changed what the browser stores, until `signal` ends. */
export function onChange(listener: () => void, signal: AbortSignal): void {
  addEventListener("storage", listener, { signal });
  onReturn(listener, signal);
}

export function announceChange(): void {
  lastChange.write(fresh());
}

/** Makes every other tab forget the codes that it holds. If the member leaves a cast, `casting` is the tag of their visit. */
export function lockOtherTabs(casting = ""): void {
  lastLock.write([...fresh(), casting]);
}

/** Calls `listener` when a tab locks from now on. Storage that has merely been cleared is no lock. */
export function onLock(listener: (casting?: string) => void, signal: AbortSignal): void {
  const [before] = lastLock.read();
  onChange(() => {
    const [latest = before, casting] = lastLock.read();
    if (latest !== before) listener(casting);
  }, signal);
}

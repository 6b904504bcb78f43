/**
 * The time of day. A phone's clock may be hours out, so it is corrected by the answers of the page's own host. No other
 * server is asked, since a false time could hide the warning of the close, and the member trusts this one already.
 */

/** What the time was at the host's last answer, and what the device's two clocks then said. */
let known: { readonly time: number; readonly wall: number; readonly steady: number } | undefined;

/** Returns the time in milliseconds since 1970. */
export function now(): number {
  if (!known) return Date.now();
  // One clock stops while the device sleeps, and the other can be put back.
  return known.time + Math.max(Date.now() - known.wall, performance.now() - known.steady);
}

/** Learns from an answer of the host's that took some time to come. A device's clock that agrees with it stands. */
export function correctClock(headers: Headers, tookMs: number): void {
  const earliest = Date.parse(headers.get("Date") ?? "");
  // Some caches keep the date at which they stored the answer, and others give the present one.
  const latest = earliest + 1000 * (1 + Number(headers.get("Age"))) + tookMs;
  if (!(latest > earliest)) return;
  const wall = Date.now();
  const time = wall >= earliest && wall <= latest ? wall : Math.min(Math.max(now(), earliest), latest);
  known = { time, wall, steady: performance.now() };
}

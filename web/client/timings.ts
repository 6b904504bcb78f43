/**
 * When a device tries again, in milliseconds (voter.md, "What the device believes"). The poll's waits at the close follow
 * from these, so a test holds them and the Go client's to one file, docs/specification/vectors/timings.json.
 */

/** The wait for a request on which nothing comes. It is above the time for which any node holds one. */
export const SILENCE_MS = 12_000;
/** The wait before a second node is asked as well, if nothing has been measured. It allows for a phone's first handshake. */
export const FIRST_HEDGE_MS = 1000;
export const LEAST_HEDGE_MS = 300;
/** If the wait for an intake node followed anything that was measured on the claim side, a front could mark a ballot by it. */
export const BALLOT_HEDGE_MS = 2000;
/** The wait after that makes up for the long first one. */
export const SECOND_BALLOT_HEDGE_MS = 1000;
/** The wait in one group's line before the device joins another's as well. */
export const LINE_HEDGE_MS = 3000;
/** The least time between two questions to one line. */
export const LINE_PACE_MS = 1000;
/** The longest that a node which is well keeps a member waiting. */
export const ANSWER_MS = 2000;
/** These bound the gap between rounds. */
export const SHORTEST_GAP_MS = 1000;
export const LONGEST_GAP_MS = 60_000;
/** With no outage, the last call comes this long after the closing time. */
export const LAST_CALL_MS = 30_000;

/** The first wait for a front's word on the turn. */
export const readyHedge = (roundTripMs = Infinity) =>
  Math.min(Math.max(3 * roundTripMs, LEAST_HEDGE_MS), FIRST_HEDGE_MS);

/** The first wait for `start`, once the site's files have taken one round trip. A new connection takes three. */
export const startHedge = (filesMs: number) => readyHedge(3 * filesMs);

/** How long a device that has queued for some time stays away from a line that has not called it. It loses no place by that. */
export const lineRest = (queuedMs: number) => Math.min(Math.max(queuedMs, LINE_PACE_MS), LONGEST_GAP_MS);

/** The first wait for a claim, at a front where claims take `usualMs`. When all are slow, every device would otherwise claim twice. */
export const claimHedge = (roundTripMs = FIRST_HEDGE_MS, usualMs = 0) =>
  Math.min(Math.max(readyHedge(roundTripMs), roundTripMs + 2 * usualMs), ANSWER_MS);

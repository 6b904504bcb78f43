/** A page's one live view of the poll: its phase, its deadline and what the officer has changed. */
import { useMemo } from "preact/hooks";
import type { Board } from "../client/board.ts";
import { chance } from "../client/nodes.ts";
import { PollReader, type Poll } from "../client/poll.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { useWatch } from "./watch.ts";

export const secondsUntil = (time: number) => time - Date.now() / 1000;

/**
 * Hundreds of thousands of pages may be open at once, so each asks often only when a change is due, and at moments of
 * its own. It also asks about once a minute, for withdrawals and in case the device's clock is wrong.
 */
function pause({ opens, closes_by_hand }: Manifest, { phase, deadline }: Poll): number | undefined {
  if (phase === "closed") return undefined;
  const due = phase === "closing" ? 0 : secondsUntil(phase === "early" ? opens : deadline);
  return 1000 * (Math.max(0, Math.min(due, closes_by_hand ? 15 : 60)) + 3 + 4 * chance());
}

export function usePoll(board?: Board): Poll | undefined {
  const reader = useMemo(() => board && new PollReader(board), [board]);
  return useWatch(
    async (signal) => reader?.read(signal),
    (poll) => board && poll && pause(board.election.manifest, poll),
    [board],
  ).value;
}

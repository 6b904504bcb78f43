/** A page's one live view of the poll: its phase, its deadline and what the officer has changed. */
import { useMemo, useState } from "preact/hooks";
import type { Board } from "../client/board.ts";
import { chance } from "../client/nodes.ts";
import { isReplaced, PollReader, type Poll, type Source } from "../client/poll.ts";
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

export interface LivePoll {
  /** It is absent until the replicas have first answered. */
  readonly poll?: Poll;
  /** Whether the replicas now hold another election. */
  readonly replaced: boolean;
  /** Asks at once, and shows the answer on the page. See `PollReader.read`. */
  readonly ask: (signal: AbortSignal, source?: Source) => Promise<Poll>;
}

export function usePoll(board?: Board): LivePoll {
  const reader = useMemo(() => board && new PollReader(board), [board]);
  const [heard, setHeard] = useState<{ reader: PollReader; poll: Poll }>();
  async function ask(signal: AbortSignal, source?: Source) {
    if (!reader) throw new RangeError("there is no board to ask");
    const poll = await reader.read(signal, source);
    setHeard({ reader, poll });
    return poll;
  }
  const { error } = useWatch(
    async (signal) => board && ask(signal),
    (poll) => board && poll && pause(board.election.manifest, poll),
    [board],
  );
  return { poll: heard?.reader === reader ? heard?.poll : undefined, replaced: isReplaced(error), ask };
}

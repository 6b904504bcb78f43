/** How long a member who was in time can still press Cast. */
import { now } from "../client/clock.ts";
import { askGrace } from "../client/doors.ts";
import { chance, NoAnswer } from "../client/nodes.ts";
import type { Poll } from "../client/poll.ts";
import type { Voter } from "../client/voter.ts";
import { hasStamps } from "../protocol/stamp.ts";
import { secondsUntil } from "../ui/poll.ts";
import { useWatch } from "../ui/watch.ts";
import { isOver } from "./pressing.ts";

/** In seconds. A timer cannot be set for as long as a grace period may be. */
const LONGEST_PAUSE = 3600;

export interface Grace {
  /** In seconds since 1970. After the officer's stop, it is absent until the fronts have said. */
  readonly ends?: number;
  /** It takes a majority's word, and never the device's own clock. Members who kept pressing Cast would put off the count. */
  readonly over?: boolean;
}

/** The fronts are asked only after the last call, while the member is `marking`, and once the time that the page knows has run out. */
export function useGrace(voter: Voter, poll: Poll | undefined, marking: boolean): Grace {
  const { grace_seconds } = voter.election.manifest;
  const announced = poll && !poll.stopped ? poll.deadline + grace_seconds : undefined;
  const asking = marking && hasStamps(voter.election) && poll?.phase === "closing" && !isOver(voter, poll);
  async function read(signal: AbortSignal): Promise<Grace> {
    if (!asking || (announced && secondsUntil(announced) > 0)) return {};
    const { over, leftMs } = await askGrace(voter.board, signal);
    if (!over && leftMs === 0) throw new NoAnswer("the fronts disagree");
    return { over, ends: now() / 1000 + Math.min(leftMs / 1000, grace_seconds) };
  }
  const pause = ({ over, ends = announced }: Grace) =>
    asking && !over && ends
      ? 1000 * (Math.min(Math.max(secondsUntil(ends), 0), LONGEST_PAUSE) + 1 + chance())
      : undefined;
  const { value } = useWatch(read, pause, [asking, announced]);
  return { ends: announced, ...(asking && value) };
}

/** The page's warnings as the close comes near. */
import { useLayoutEffect } from "preact/hooks";
import type { Poll } from "../client/poll.ts";
import { Extensions } from "../ui/extensions.tsx";
import { Disclosure, Notice } from "../ui/parts.tsx";
import { secondsUntil } from "../ui/poll.ts";
import { guardTaps } from "../ui/taps.ts";
import { useText } from "../ui/text.tsx";
import { useTicks } from "../ui/watch.ts";
import type { Vote } from "./standing.ts";
import { ClaimAfterTypingBack } from "./typeback.tsx";

const WARN_SECONDS = 30 * 60;

/** Returns a few words on the time that is left, once there is little. */
export function useTimeLeft({ phase, deadline, stopped }: Pick<Poll, "phase" | "deadline" | "stopped">): {
  words?: string;
  seconds: number;
} {
  const { t, duration } = useText();
  useTicks(1000);
  const seconds = stopped || phase === "closing" ? 0 : secondsUntil(deadline);
  if (phase === "early" || seconds > WARN_SECONDS) return { seconds };
  return { seconds, words: seconds < 1 ? t("closingTitle") : t("closesIn", { time: duration(seconds) }) };
}

const mayClaim = ({ voter }: Vote) => !voter.claimed && voter.election.manifest.grace_seconds > 0;

/** Warns of the close, and says how long a member has who was in time. Above a contest it is `folded`, to leave room. */
export function Deadline({ vote, poll, folded }: { vote: Vote; poll: Poll; folded?: boolean }) {
  const { t, duration } = useText();
  const { words, seconds } = useTimeLeft(poll);
  const { voter, grace } = vote;
  // The warning pushes the ballot down the screen.
  useLayoutEffect(() => guardTaps(), [!words, poll.extensions.length]);
  if (!words) return null;
  const inTime = (voter.claimed || !!voter.stamp) && voter.election.manifest.grace_seconds > 0;
  const left = secondsUntil(grace.ends ?? 0);
  const afterwards = { time: duration(voter.election.manifest.grace_seconds) };
  return (
    <Notice tone="warn" title={words}>
      <p role="alert">{t(!inTime ? "closesSoon" : seconds < 1 ? "closingText" : "inTime", afterwards)}</p>
      {inTime && seconds < 1 && left >= 1 && <p>{t("graceLeft", { time: duration(left) })}</p>}
      {!poll.stopped && <Extensions poll={poll} latest={folded} />}
    </Notice>
  );
}

/** Offers to claim in a poll that the officer may end at any moment. A stamp stays in its browser, and a recovery code does not. */
export function ClosesByHand({ vote, poll }: { vote: Vote; poll: Poll }) {
  const { t, duration } = useText();
  if (!mayClaim(vote) || !vote.voter.election.manifest.closes_by_hand || poll.phase !== "open") return null;
  return (
    <div class="card extras">
      <Disclosure title="reserveTitle">
        <p>{t("closesByHand")}</p>
        <p>{t("reserveText", { time: duration(vote.voter.election.manifest.grace_seconds) })}</p>
        <ClaimAfterTypingBack vote={vote} offer="reserveDo" />
      </Disclosure>
    </div>
  );
}

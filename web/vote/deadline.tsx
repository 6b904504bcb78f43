/** The page's warnings as the close comes near. */
import { useLayoutEffect, useState } from "preact/hooks";
import type { Poll } from "../client/poll.ts";
import { Action, Busy, Disclosure, Notice } from "../ui/parts.tsx";
import { secondsUntil } from "../ui/poll.ts";
import { guardTaps } from "../ui/taps.ts";
import { useText } from "../ui/text.tsx";
import { useTicks } from "../ui/watch.ts";
import { hurried, ReservedCode } from "./recovery.tsx";
import type { Vote } from "./standing.ts";
import { ClaimAfterTypingBack } from "./typeback.tsx";

const WARN_SECONDS = 30 * 60;
const OFFER_SECONDS = 5 * 60;

/** Returns a few words on the time that is left, once there is little. */
export function useTimeLeft({ phase, deadline, stopped }: Pick<Poll, "phase" | "deadline" | "stopped">): {
  words?: string;
  seconds: number;
} {
  const { t, duration } = useText();
  useTicks(5000);
  const seconds = stopped || phase === "closing" ? 0 : secondsUntil(deadline);
  if (phase === "early" || seconds > WARN_SECONDS) return { seconds };
  return { seconds, words: seconds < 1 ? t("closingTitle") : t("closesIn", { time: duration(seconds) }) };
}

/**
 * The last call refuses claims, but a member who has claimed may cast until the grace period ends. In the last minutes
 * they type nothing back, since that could make them late and the cast is soon to follow.
 */
function ClaimNow({ vote }: { vote: Vote }) {
  const { t, duration } = useText();
  const [asked, setAsked] = useState(false);
  function claim() {
    setAsked(true);
    hurried.add(vote.voter);
    void vote.claim().finally(() => setAsked(false));
  }
  return (
    <>
      <p>{t("reserveText", { time: duration(vote.voter.election.manifest.grace_seconds) })}</p>
      <div class="actions">
        <Action label="reserveDo" onClick={claim} />
      </div>
      {asked && <Busy label="claiming" />}
    </>
  );
}

const mayClaim = ({ voter }: Vote) => !voter.claimed && voter.election.manifest.grace_seconds > 0;

/** Warns of the close, and in the last minutes offers to claim. Above a contest the offer is `folded`, to leave room. */
export function Deadline({ vote, poll, folded }: { vote: Vote; poll: Poll; folded?: boolean }) {
  const { t } = useText();
  const { words, seconds } = useTimeLeft(poll);
  const offer = mayClaim(vote) && seconds <= OFFER_SECONDS;
  // The warning pushes the ballot down the screen.
  useLayoutEffect(() => guardTaps(), [!words, offer]);
  if (!words) return null;
  return (
    <Notice tone="warn" title={words}>
      <p role="alert">{t(!vote.voter.claimed ? "closesSoon" : seconds < 1 ? "closingText" : "reserved")}</p>
      {offer && !folded && <ClaimNow vote={vote} />}
      {offer && folded && (
        <Disclosure title="reserveTitle">
          <ClaimNow vote={vote} />
        </Disclosure>
      )}
      {vote.voter.claimed && folded && <ReservedCode voter={vote.voter} />}
    </Notice>
  );
}

/** Offers to claim in a poll that the officer may end at any moment. */
export function ClosesByHand({ vote, poll }: { vote: Vote; poll: Poll }) {
  const { t, duration } = useText();
  const { seconds } = useTimeLeft(poll);
  if (!mayClaim(vote) || !vote.voter.election.manifest.closes_by_hand || seconds <= OFFER_SECONDS) return null;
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

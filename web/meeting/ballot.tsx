/** The screen of an open round. One tap chooses, and a second casts. */
import { useLayoutEffect, useState } from "preact/hooks";
import { Changes } from "../protocol/changes.ts";
import type { Marks } from "../protocol/marks.ts";
import { Heading, Icon, Notice } from "../ui/parts.tsx";
import { secondsUntil } from "../ui/poll.ts";
import { guardTaps } from "../ui/taps.ts";
import { useText } from "../ui/text.tsx";
import { useTicks } from "../ui/watch.ts";
import { ballotOf, ClassNotices, hasTooFew, TooFew } from "../vote/ballot.tsx";
import { Section } from "../vote/several.tsx";
import type { Vote } from "./vote.ts";

/** A screen reader is told once that the round is closing, and not each second. */
function Countdown({ until }: { until?: number }) {
  const { t, duration } = useText();
  useTicks(250);
  const left = Math.floor(secondsUntil(until ?? 0));
  return (
    <>
      <p class="unseen" role="alert">
        {until && t("roundClosing")}
      </p>
      {until && (
        <p class="urgent" role="timer">
          <Icon name="clock" /> {left > 0 ? t("closesIn", { time: duration(left) }) : t("roundClosing")}
        </p>
      )}
    </>
  );
}

export function Ballot({ vote }: { vote: Vote }) {
  const { t, list } = useText();
  const { voter, round } = vote;
  const { questions, marks } = ballotOf(voter, { changes: new Changes() });
  // A cast cannot be undone, so a ballot with a blank part needs the member's word as well.
  const [doubt, setDoubt] = useState<"blank" | "confirmed" | "short">();
  const short = questions.some(hasTooFew);
  const blank = questions.some(({ marked }) => marked.length === 0);
  // If another tab casts other choices first, this one must say so.
  useLayoutEffect(() => {
    if (marks.flat().length > 0) voter.show(marks);
  });
  function mark(marks: Marks) {
    setDoubt(undefined);
    vote.mark(marks);
  }
  function cast({ currentTarget }: Event) {
    guardTaps(currentTarget as Element);
    if (short) setDoubt("short");
    else if (blank && doubt !== "confirmed") setDoubt("blank");
    else vote.cast(marks);
  }
  return (
    <div class={questions.length > 1 ? "stack narrow round" : "stack narrow round single"}>
      <Heading>{t("roundNumber", { n: round.number })}</Heading>
      {questions.map((question) => (
        <Section key={question.index} vote={{ voter, mark }} question={question} />
      ))}
      <ClassNotices voter={voter} />
      {round.omitted.length > 0 && <Notice tone="info">{t("omitted", { names: list(round.omitted) })}</Notice>}
      <div class="pager">
        {doubt === "short" && <TooFew questions={questions} />}
        {doubt && doubt !== "short" && (
          <Notice tone="bad" title={t("blankWarning")}>
            <label class="confirm">
              <input
                type="checkbox"
                checked={doubt === "confirmed"}
                onChange={(event) => setDoubt(event.currentTarget.checked ? "confirmed" : "blank")}
              />
              {t("blankConfirm")}
            </label>
          </Notice>
        )}
        <Countdown until={round.until} />
        <button class="button primary large" onClick={cast}>
          {t("cast")}
        </button>
      </div>
    </div>
  );
}

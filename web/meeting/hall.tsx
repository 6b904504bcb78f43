/** What a member who has joined sees: the round that is before the meeting, and their earlier ballots. */
import { useLayoutEffect, useMemo, useState } from "preact/hooks";
import type { Board } from "../client/board.ts";
import type { Code } from "../protocol/code.ts";
import { Action, Busy, Fact, Icon, Notice } from "../ui/parts.tsx";
import { secondsUntil } from "../ui/poll.ts";
import { guardTaps } from "../ui/taps.ts";
import { useText } from "../ui/text.tsx";
import { useTask } from "../ui/watch.ts";
import { Message } from "../vote/screen.tsx";
import { Ballot } from "./ballot.tsx";
import { Outcome } from "./outcome.tsx";
import { PastBallots, Setbacks } from "./past.tsx";
import { Seat } from "./seat.ts";
import { InRound } from "./words.tsx";

interface HallProps {
  board: Board;
  codes: readonly Code[];
  onLeave: () => void;
  /** The member has been given another code. */
  onNewCode: () => void;
}

export function Hall({ board, codes, onLeave, onNewCode }: HallProps) {
  const { t, time } = useText();
  const { opens } = board.election.manifest;
  const [, setChanges] = useState(0);
  const life = useMemo(() => new AbortController(), []);
  useLayoutEffect(() => () => life.abort(), []);
  const seat = useMemo(() => new Seat(board, codes, () => setChanges((n) => n + 1), life.signal), []);
  useTask(() => seat.attend(), reportError, []);
  const { adjourned, connection } = seat.news;
  const vote = adjourned ? undefined : seat.current;
  const outcome = vote?.outcome;
  const [cutOff, yields] = [connection === "lost" && !adjourned, seat.yields && !adjourned];
  // The ballot below has moved.
  useLayoutEffect(() => guardTaps(), [cutOff]);
  // To cast here is to choose this device.
  useLayoutEffect(() => {
    if (outcome === "casting") seat.setYielding(false);
  }, [outcome]);

  function screen() {
    if (adjourned) {
      return (
        <Message tone="info" icon="ballot" title="adjournedTitle" text="adjournedText">
          {seat.roundsCast.length > 0 && <p class="muted">{t("adjournedKeep")}</p>}
        </Message>
      );
    }
    if (outcome === "opening" || connection === "coming") {
      return (
        <div class="stack narrow">
          <h1 class="unseen">{t("enterTitle")}</h1>
          <Busy label="connecting" />
        </div>
      );
    }
    if (!vote) {
      return (
        <Message tone="good" title="presentTitle" text="presentText">
          {secondsUntil(opens) > 0 && (
            <dl class="facts">
              <Fact label="opens">{time(opens)}</Fact>
            </dl>
          )}
          <p class="muted">{t("enterOnce")}</p>
        </Message>
      );
    }
    return (
      <InRound key={vote.round.number} election={vote.round.election}>
        {outcome === "marking" ? <Ballot vote={vote} /> : <Outcome vote={vote} onNewCode={onNewCode} />}
      </InRound>
    );
  }

  const voting = outcome === "marking" || outcome === "casting" || outcome === "opening";
  return (
    <div class="stack narrow hall">
      <div role="status">{cutOff && <Notice tone="warn">{t("cutOff")}</Notice>}</div>
      <Setbacks seat={seat} shown={vote} />
      {screen()}
      {yields && (
        <Notice tone="info">
          <p>{t("yieldingText")}</p>
          <div class="actions">
            <Action label="yieldingEnd" onClick={() => seat.setYielding(false)} />
          </div>
        </Notice>
      )}
      {!voting && !adjourned && connection === "good" && <p class="awaiting">{t("awaitingNext")}</p>}
      <PastBallots seat={seat} shown={vote} />
      <div class="leave">
        <button class="link" onClick={onLeave}>
          <Icon name="lock" /> {t("leave")}
        </button>
      </div>
    </div>
  );
}

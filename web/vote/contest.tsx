/** The screen on which a member marks one contest. */
import { useState } from "preact/hooks";
import { at } from "../protocol/lists.ts";
import { useImages } from "../ui/images.tsx";
import { Action, Dialog, Heading, Icon } from "../ui/parts.tsx";
import { guardTaps } from "../ui/taps.ts";
import { useText } from "../ui/text.tsx";
import { ContestText, Wording } from "../ui/wording.tsx";
import { ballotOf, offered, type BallotProps } from "./ballot.tsx";
import { Deadline, useTimeLeft } from "./deadline.tsx";
import { Label, Statement, type MarkingProps } from "./option.tsx";
import type { Place } from "./place.ts";
import { Candidates, Ranking } from "./ranking.tsx";
import { Steps } from "./screen.tsx";

/** Approval takes up to `seats` ticks, and a motion one answer. */
function Ticks({ contest, order, marked, photos, onChange }: MarkingProps) {
  const { t } = useText();
  const [refused, setRefused] = useState<number>();
  const { seats } = contest;
  function tick(option: number, box: HTMLInputElement) {
    if (!seats) {
      onChange([option], "");
      return;
    }
    const next = box.checked ? [...marked, option] : marked.filter((each) => each !== option);
    const tooMany = next.length > seats;
    setRefused(tooMany ? option : undefined);
    if (tooMany) box.checked = false;
    else onChange(next, t("chosenCount", { n: next.length, total: seats }));
  }
  return (
    <fieldset class="options">
      <legend class="unseen">
        <Wording contest={contest} />
      </legend>
      {order.map((option) => (
        <div key={option} class={marked.includes(option) ? "option chosen" : "option"}>
          <label class="pick">
            <input
              {...(seats ? { type: "checkbox" } : { type: "radio" })}
              name="option"
              autocomplete="off"
              checked={marked.includes(option)}
              onChange={(event: Event) => tick(option, event.currentTarget as HTMLInputElement)}
            />
            <Label contest={contest} option={option} photos={photos} />
          </label>
          <Statement contest={contest} option={option} />
          {refused === option && marked.length === seats && (
            <p class="error" role="alert">
              {t("tooMany")}
            </p>
          )}
        </div>
      ))}
    </fieldset>
  );
}

const HELP = { "scottish-stv": "rankHelp", approval: "approveHelp", motion: "motionHelp" } as const;

/** `position` counts the member's own contests, from 0. */
export function ContestScreen({
  vote,
  poll,
  go,
  position,
  changing,
}: BallotProps & { position: number; changing: boolean }) {
  const { t, list, option: optionName } = useText();
  const { voter } = vote;
  const { questions } = ballotOf(voter, poll);
  const question = at(questions, position);
  const { contest, marked, withdrawn } = question;
  const [said, setSaid] = useState("");
  const [reordering, setReordering] = useState(false);
  const { words: timeLeft } = useTimeLeft(poll);
  const photos = useImages(contest.candidates?.map(({ photo }) => photo) ?? []);
  const order = offered(voter, question);
  // The marks as they were before each change on this screen, the latest first.
  const [earlier, setEarlier] = useState<readonly (readonly number[])[]>([]);
  function onChange(next: readonly number[], saying: string, undoable = [marked, ...earlier]) {
    vote.mark(voter.marks().map((each, i) => (i === question.index ? next : each)));
    setSaid(saying);
    setEarlier(undoable);
  }
  function undo({ currentTarget }: Event) {
    const [last, ...rest] = earlier;
    guardTaps(currentTarget as Element);
    if (last) onChange(last, t("undone"), rest);
  }
  // Both buttons stay when they have nothing to do, so that no row moves and the focus is not lost.
  const undoButton = (
    <button class="link undo" aria-disabled={earlier.length === 0} onClick={undo}>
      {t("undo")}
    </button>
  );
  const marking = { contest, order, marked, photos, onChange };
  const ranked = contest.rule === "scottish-stv";
  const last = position + 1 === questions.length;
  const before: Place = position > 0 ? { is: "contest", index: position - 1 } : { is: "start" };
  const after: Place = changing || last ? { is: "review" } : { is: "contest", index: position + 1 };
  const announcement = (
    <p class="unseen" role="status">
      {said}
    </p>
  );
  return (
    <div class={ranked ? "stack" : "stack narrow"}>
      <Steps current="stepMark" />
      <div class="stack tight">
        {questions.length > 1 && <p class="eyebrow">{t("contestOf", { n: position + 1, total: questions.length })}</p>}
        <Heading>
          <Wording contest={contest} />
        </Heading>
        <ContestText contest={contest} />
        <p class="muted">
          {t(HELP[contest.rule], { n: contest.seats ?? 1 })} {contest.shuffle && t("shuffled")}
          {contest.majority && ` ${t("motionMajority", { share: contest.majority })}`}
          {contest.quorum && ` ${t("motionQuorum", { n: contest.quorum })}`}
        </p>
        {withdrawn.length > 0 && (
          <p class="correction">
            {t("withdrawnList", { names: list(withdrawn.map((option) => optionName(contest, option).text)) })}
          </p>
        )}
      </div>
      <Deadline vote={vote} poll={poll} folded />
      <div class="clear">
        <button
          class="link"
          aria-disabled={marked.length === 0}
          onClick={() => marked.length > 0 && onChange([], t("cleared"))}
        >
          {t("clear")}
        </button>
      </div>
      {ranked ? (
        <div class="ranking">
          <Candidates {...marking} />
          <section class="card" aria-labelledby="ranking">
            <h2 id="ranking">{t("yourRanking")}</h2>
            <Ranking {...marking} />
          </section>
        </div>
      ) : (
        <Ticks {...marking} />
      )}
      {announcement}
      <div class="pager">
        {timeLeft && <p class="urgent">{timeLeft}</p>}
        {contest.seats && (
          <div class="tally spread">
            {ranked ? (
              <button class="link" onClick={() => setReordering(true)}>
                <Icon name="list" /> {t("rankedCount", { n: marked.length, total: order.length })}
              </button>
            ) : (
              <p>{t("chosenCount", { n: marked.length, total: contest.seats })}</p>
            )}
            {undoButton}
          </div>
        )}
        {!changing && <Action label="back" onClick={() => go(before, "back")} />}
        <Action label={changing ? "backToReview" : last ? "toReview" : "next"} primary onClick={() => go(after)} />
      </div>
      {reordering && (
        <Dialog
          title="yourRanking"
          onClose={() => setReordering(false)}
          actions={
            <>
              {undoButton}
              <Action label="done" primary onClick={() => setReordering(false)} />
            </>
          }
        >
          <Ranking {...marking} />
          {announcement}
        </Dialog>
      )}
    </div>
  );
}

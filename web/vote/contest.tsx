/** The screen on which a member marks one contest. */
import { useLayoutEffect, useState } from "preact/hooks";
import { at } from "../protocol/lists.ts";
import { useImages } from "../ui/images.tsx";
import { Action, Dialog, Heading, Icon } from "../ui/parts.tsx";
import { guardTaps } from "../ui/taps.ts";
import { useText } from "../ui/text.tsx";
import { ContestText, Wording } from "../ui/wording.tsx";
import { ballotOf, Dropped, offered, type BallotProps } from "./ballot.tsx";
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

/** One button that clears the marks, and then offers to put them back. */
function Clear({ marked, onChange }: MarkingProps) {
  const { t } = useText();
  const [cleared, setCleared] = useState<readonly number[]>([]);
  const empty = marked.length === 0;
  useLayoutEffect(() => {
    if (!empty) setCleared([]);
  }, [empty]);
  function press() {
    guardTaps();
    setCleared(marked);
    onChange(cleared, t(empty ? "undone" : "cleared"));
  }
  return (
    <div class="clear">
      {(!empty || cleared.length > 0) && (
        <button class="link" onClick={press}>
          {t(empty ? "undo" : "clear")}
        </button>
      )}
    </div>
  );
}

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
  function onChange(next: readonly number[], saying: string) {
    vote.mark(voter.marks().map((each, i) => (i === question.index ? next : each)));
    setSaid(saying);
  }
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
      <Dropped questions={[question]} />
      <Deadline vote={vote} poll={poll} folded />
      <Clear {...marking} />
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
        {ranked ? (
          <button class="link tally" onClick={() => setReordering(true)}>
            <Icon name="list" /> {t("rankedCount", { n: marked.length, total: order.length })}
          </button>
        ) : (
          contest.seats && <p class="tally">{t("chosenCount", { n: marked.length, total: contest.seats })}</p>
        )}
        {!changing && <Action label="back" onClick={() => go(before)} />}
        <Action label={changing ? "backToReview" : last ? "toReview" : "next"} primary onClick={() => go(after)} />
      </div>
      {reordering && (
        <Dialog title="yourRanking" onClose={() => setReordering(false)}>
          <Ranking {...marking} />
          {announcement}
          <Action label="done" primary onClick={() => setReordering(false)} />
        </Dialog>
      )}
    </div>
  );
}

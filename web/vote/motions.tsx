/** The screen on which a member answers several motions. */
import { Heading } from "../ui/parts.tsx";
import { useText } from "../ui/text.tsx";
import { ContestText, Wording } from "../ui/wording.tsx";
import { offered, withMarks, type Sheet, type Question } from "./ballot.tsx";
import { useTimeLeft } from "./deadline.tsx";
import { thresholds } from "./instructions.ts";
import { WayOn, type Part } from "./paging.tsx";
import { QuickVote } from "./quick.tsx";
import { Steps } from "./screen.tsx";
import { Ticks } from "./ticks.tsx";

function Motion({ vote, question }: Pick<Sheet, "vote"> & { question: Question }) {
  const text = useText();
  const { contest, marked } = question;
  const needs = thresholds(text, contest);
  const onChange = (next: readonly number[]) => vote.mark(withMarks(vote.voter, question, next));
  return (
    <section class="stack tight motion">
      <h2>
        <Wording contest={contest} />
      </h2>
      <ContestText contest={contest} />
      {needs.length > 0 && <p class="muted">{needs.join(" ")}</p>}
      <Ticks {...{ contest, marked, onChange }} order={offered(vote.voter, question)} most={1} photos={new Map()} />
      <div>
        <button
          class="link"
          aria-label={`${text.t("clearAnswer")}: ${text.wording({ contest }).text}`}
          aria-disabled={marked.length === 0}
          onClick={() => onChange([])}
        >
          {text.t("clearAnswer")}
        </button>
      </div>
    </section>
  );
}

export function MotionsScreen({ vote, poll, go, part, children }: Sheet & { part: Part }) {
  const { t } = useText();
  const { words: timeLeft } = useTimeLeft(poll);
  const { questions } = part;
  const answered = questions.filter(({ marked }) => marked.length > 0);
  return (
    <div class="stack narrow">
      <Steps current="stepMark" />
      <QuickVote vote={vote} poll={poll} go={go} part={part} />
      <div class="stack tight">
        {part.total > 1 && <p class="eyebrow">{t("contestOf", { n: part.number, total: part.total })}</p>}
        <Heading>{t("motionsTitle")}</Heading>
        <p class="muted">{t("motionsHelp")}</p>
      </div>
      {children}
      {questions.map((question) => (
        <Motion key={question.index} vote={vote} question={question} />
      ))}
      <div class="pager">
        {timeLeft && <p class="urgent">{timeLeft}</p>}
        <p class="tally" role="status">
          {t("answeredCount", { n: answered.length, total: questions.length })}
        </p>
        <WayOn part={part} go={go} />
      </div>
    </div>
  );
}

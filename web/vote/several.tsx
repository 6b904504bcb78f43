/** The screen that holds several contests: a run of motions, or the whole of a short ballot. */
import { useState } from "preact/hooks";
import { isStv, mostMarks } from "../protocol/marks.ts";
import { useImages } from "../ui/images.tsx";
import { Heading } from "../ui/parts.tsx";
import { useText } from "../ui/text.tsx";
import { ContestText, Wording } from "../ui/wording.tsx";
import { hasTooFew, offered, TooFew, withMarks, type Sheet, type Question } from "./ballot.tsx";
import { useTimeLeft } from "./deadline.tsx";
import { Counting, Instructions } from "./instructions.tsx";
import { WayOn, type Part } from "./paging.tsx";
import { QuickVote } from "./quick.tsx";
import { Candidates } from "./ranking.tsx";
import { Steps } from "./screen.tsx";
import { Ticks } from "./ticks.tsx";

/** One contest, under a heading of its own. */
export function Section({ vote, question }: Pick<Sheet, "vote"> & { question: Question }) {
  const { t, wording } = useText();
  const { voter } = vote;
  const { contest, shape, marked } = question;
  const [said, setSaid] = useState("");
  const photos = useImages(contest.candidates?.map(({ photo }) => photo) ?? []);
  function onChange(next: readonly number[], saying: string) {
    vote.mark(withMarks(voter, question, next));
    setSaid(saying);
  }
  const marking = { contest, marked, photos, onChange, order: offered(voter, question), most: mostMarks(shape) };
  const motion = contest.rule === "motion";
  const clear = t(motion ? "clearAnswer" : "clear");
  return (
    <section class={motion ? "stack tight part motion" : "stack tight part"}>
      <h2>
        <Wording contest={contest} />
      </h2>
      <ContestText contest={contest} />
      <Instructions voter={voter} question={question} brief={motion} />
      {isStv(contest.rule) ? <Candidates {...marking} /> : <Ticks {...marking} />}
      <div>
        <button
          class="link"
          aria-label={`${clear}: ${wording({ contest }).text}`}
          aria-disabled={marked.length === 0}
          onClick={() => onChange([], t("cleared"))}
        >
          {clear}
        </button>
      </div>
      <Counting contest={contest} />
      <p class="unseen" role="status">
        {said}
      </p>
    </section>
  );
}

export function SeveralContests({ vote, poll, go, part, children }: Sheet & { part: Part }) {
  const { t } = useText();
  const { words: timeLeft } = useTimeLeft(poll);
  const { questions } = part;
  const motions = questions.every(({ contest }) => contest.rule === "motion");
  const answered = questions.filter(({ marked }) => marked.length > 0);
  const short = questions.some(hasTooFew);
  const [stopped, setStopped] = useState(false);
  function mayLeave() {
    setStopped(short);
    return !short;
  }
  return (
    <div class="stack narrow">
      <Steps current="stepMark" />
      <QuickVote vote={vote} poll={poll} go={go} part={part} />
      <div class="stack tight">
        {part.total > 1 && <p class="eyebrow">{t("contestOf", { n: part.number, total: part.total })}</p>}
        <Heading>{t(motions ? "motionsTitle" : "ballotTitle")}</Heading>
        {motions && <p class="muted">{t("motionsHelp")}</p>}
      </div>
      {children}
      {questions.map((question) => (
        <Section key={question.index} vote={vote} question={question} />
      ))}
      <div class="pager">
        {stopped && short && <TooFew questions={questions} />}
        {timeLeft && <p class="urgent">{timeLeft}</p>}
        <p class="tally" role="status">
          {t("answeredCount", { n: answered.length, total: questions.length })}
        </p>
        <WayOn part={part} go={go} mayLeave={mayLeave} />
      </div>
    </div>
  );
}

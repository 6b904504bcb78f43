/** The screen on which a member marks one contest. */
import { useState } from "preact/hooks";
import { at } from "../protocol/lists.ts";
import { isStv, mostMarks } from "../protocol/marks.ts";
import { useImages } from "../ui/images.tsx";
import { Action, Dialog, Heading, Icon } from "../ui/parts.tsx";
import { guardTaps } from "../ui/taps.ts";
import { useText } from "../ui/text.tsx";
import { ContestText, Wording } from "../ui/wording.tsx";
import { ballotOf, hasTooFew, offered, TooFew, withMarks, type Sheet } from "./ballot.tsx";
import { useTimeLeft } from "./deadline.tsx";
import { Counting, Instructions } from "./instructions.tsx";
import { partAt, WayOn, type Part } from "./paging.tsx";
import { QuickVote } from "./quick.tsx";
import { Candidates, Ranking } from "./ranking.tsx";
import { Steps } from "./screen.tsx";
import { SeveralContests } from "./several.tsx";
import { Ticks } from "./ticks.tsx";

/** `position` counts the member's own contests, from 0. */
export function ContestScreen({ position, changing, ...props }: Sheet & { position: number; changing: boolean }) {
  const part = partAt(ballotOf(props.vote.voter, props.poll).questions, position, changing);
  return part.questions.length > 1 ? <SeveralContests {...props} part={part} /> : <OneContest {...props} part={part} />;
}

function OneContest({ vote, poll, go, part, children }: Sheet & { part: Part }) {
  const { t } = useText();
  const { voter } = vote;
  const question = at(part.questions, 0);
  const { contest, marked } = question;
  const [said, setSaid] = useState("");
  const [reordering, setReordering] = useState(false);
  const { words: timeLeft } = useTimeLeft(poll);
  const photos = useImages(contest.candidates?.map(({ photo }) => photo) ?? []);
  const order = offered(voter, question);
  // The marks as they were before each change on this screen, the latest first.
  const [earlier, setEarlier] = useState<readonly (readonly number[])[]>([]);
  function onChange(next: readonly number[], saying: string, undoable = [marked, ...earlier]) {
    vote.mark(withMarks(voter, question, next));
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
  const [stopped, setStopped] = useState(false);
  function mayLeave() {
    setStopped(hasTooFew(question));
    return !hasTooFew(question);
  }
  const most = mostMarks(question.shape);
  const marking = { contest, order, marked, most, photos, onChange };
  const ranked = isStv(contest.rule);
  const announcement = (
    <p class="unseen" role="status">
      {said}
    </p>
  );
  return (
    <div class={ranked ? "stack" : "stack narrow"}>
      <Steps current="stepMark" />
      <QuickVote vote={vote} poll={poll} go={go} part={part} />
      <div class="stack tight">
        {part.total > 1 && <p class="eyebrow">{t("contestOf", { n: part.number, total: part.total })}</p>}
        <Heading>
          <Wording contest={contest} />
        </Heading>
        <ContestText contest={contest} />
        <Instructions voter={voter} question={question} />
      </div>
      {children}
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
      <div class="clear">
        <button
          class="link"
          aria-disabled={marked.length === 0}
          onClick={() => marked.length > 0 && onChange([], t("cleared"))}
        >
          {t("clear")}
        </button>
      </div>
      <Counting contest={contest} />
      {announcement}
      <div class="pager">
        {stopped && hasTooFew(question) && <TooFew questions={part.questions} />}
        {timeLeft && <p class="urgent">{timeLeft}</p>}
        {contest.seats && (
          <div class="tally spread">
            {ranked ? (
              <button class="link" onClick={() => setReordering(true)}>
                <Icon name="list" /> {t("rankedCount", { n: marked.length })}
              </button>
            ) : (
              <p>{t("chosenCount", { n: marked.length, total: most })}</p>
            )}
            {undoButton}
          </div>
        )}
        <WayOn part={part} go={go} mayLeave={mayLeave} />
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

/** The result: its totals, and each contest with the reasons for its outcome. Every figure here is signed. */
import { useLayoutEffect, useMemo, useState } from "preact/hooks";
import type { Board } from "../client/board.ts";
import { at, sum } from "../protocol/lists.ts";
import type { Election } from "../protocol/manifest.ts";
import { marginOf, type Margin } from "../protocol/margin.ts";
import { isStv } from "../protocol/marks.ts";
import { wasInLot, orderOfElection, voted, type Result } from "../protocol/result.ts";
import { Bar, Busy, Disclosure, Fact, Icon, Notice } from "../ui/parts.tsx";
import { explainRule } from "../ui/rules.ts";
import { OptionName, Own, useText } from "../ui/text.tsx";
import { useWatch } from "../ui/watch.ts";
import { ContestText, Wording } from "../ui/wording.tsx";
import type { ContestProps } from "./figures.ts";
import { Panel } from "./panel.tsx";
import { PaperNote } from "./paper.tsx";
import { turnoutShare } from "./percent.ts";
import type { Pieces } from "./pieces.ts";
import { explainContest } from "./reasons.ts";
import { readResult } from "./signed.ts";
import { Stages } from "./stages.tsx";
import { Totals } from "./totals.tsx";
import { Finding, type Checking } from "./verify.tsx";

/** The page checks no larger record unless the reader asks, since a check takes every core. */
const MOST_CHECKED_UNASKED = 2000;

/** Counts the members who claimed a credential and cast nothing with it, among those who may vote in a contest or in any. */
function unfinishedIn(election: Election, { classes = [] }: Result, contest?: number): number {
  const voters = classes.filter((_, i) => contest === undefined || at(election.classes, i).contests.includes(contest));
  return sum(voters.map(({ claims, ballots }) => claims - ballots));
}

/** How close a contest was, and how many of its electorate began to vote and did not finish. */
interface Closeness {
  election: Election;
  margin?: Margin;
  unfinished: number;
}

function MarginNote({ election, margin, unfinished, stages }: Required<Closeness> & { stages: number }) {
  const { t, list, own, number } = useText();
  const { ballots, classes, stage } = margin;
  if (margin.unknown) return <p>{t("marginUnknown")}</p>;
  const counts = new Map(Object.entries(classes ?? {}));
  const names = election.classes.flatMap(({ id, title }) => {
    const count = counts.get(id);
    return count ? [`${own(title).text} (${number(count)})`] : [];
  });
  return (
    <p>
      <strong>{t("margin", { n: ballots })}</strong> {t("marginText")}{" "}
      {stage && stages > 1 && t("marginStage", { n: stage })}{" "}
      {names.length > 0 && t("marginClasses", { names: list(names) })}{" "}
      {unfinished > 0 && t(margin.by_unused_credentials ? "unfinishedEnough" : "unfinishedTooFew", { n: unfinished })}
    </p>
  );
}

function MotionOutcome({ result }: ContestProps) {
  const { t } = useText();
  const carried = result.winners[0] === 1;
  const lost = result.motion?.quorum_met === false ? "lostOnQuorum" : "lost";
  return (
    <div class={`outcome ${carried ? "good" : "bad"}`}>
      <strong>
        <Icon name={carried ? "good" : "cross"} /> {t(carried ? "carried" : lost)}
      </strong>
    </div>
  );
}

function Winners({ contest, result }: ContestProps) {
  const { t } = useText();
  const ordered = isStv(contest.rule) && !contest.question && result.winners.length > 1;
  const winners = ordered ? orderOfElection(result).flat() : result.winners;
  const [some, none] = contest.question
    ? (["chosen", "nothingChosen"] as const)
    : (["elected", "nobodyElected"] as const);
  return (
    <div class="outcome info">
      <span class="muted">
        {t(ordered ? "electedInOrder" : winners.length > 0 ? some : result.tied ? "tie" : none)}
      </span>
      {winners.map((option) => (
        <strong key={option}>
          <Icon name="good" /> <OptionName contest={contest} option={option} /> {wasInLot(result, option) && t("byLot")}
        </strong>
      ))}
    </div>
  );
}

function ContestPanel({ election, margin, unfinished, ...props }: ContestProps & Closeness) {
  const { contest, result } = props;
  const text = useText();
  const { t } = text;
  const voters = election.classes.filter(({ id }) => contest.classes?.includes(id) ?? true);
  return (
    <Panel title={<Wording contest={contest} />}>
      <ContestText contest={contest} />
      {contest.rule === "motion" ? <MotionOutcome {...props} /> : <Winners {...props} />}
      {explainContest(text, props, election.manifest.contests).map((paragraph, i) => (
        <p key={i}>{paragraph}</p>
      ))}
      {contest.rule !== "motion" && (
        <Disclosure title="howCounted">
          <p>{explainRule(text, contest).join(" ")}</p>
        </Disclosure>
      )}
      {margin && (
        <MarginNote election={election} margin={margin} unfinished={unfinished} stages={result.stages.length} />
      )}
      {isStv(contest.rule) ? <Stages {...props} /> : <Totals {...props} index={0} />}
      <p class="muted">
        {t("contestTotals", { valid: result.valid, blank: result.blank })}
        {!!result.spoiled && ` ${t("contestSpoiled", { n: result.spoiled })}`}
        {!!result.short && ` ${t("contestShort", { n: result.short })}`}
        {contest.classes &&
          ` ${t("contestClasses", { names: text.list(voters.map(({ title }) => text.own(title).text)) })}`}
        {voters.some(({ weight }) => weight > 1) && ` ${t("contestWeighted")}`}
      </p>
      <PaperNote {...props} />
    </Panel>
  );
}

/** Of the contests that were too large to draw at once, it shows the winners, and one whole count at a time. */
function Contests({ election, result, unabridged }: Pieces & { election: Election }) {
  const { t } = useText();
  const [opened, setOpened] = useState<number>();
  const panels = useMemo(
    () =>
      election.manifest.contests.map((contest, i) => {
        const isAbridged = unabridged.has(i) && i !== opened;
        const own = (i === opened ? unabridged.get(i)?.() : undefined) ?? at(result.contests, i);
        return {
          contest,
          result: own,
          isAbridged,
          margin: isAbridged ? undefined : marginOf(election, result, own, i),
        };
      }),
    [result, opened],
  );
  return (
    <>
      {panels.map(({ isAbridged, ...props }, i) =>
        isAbridged ? (
          <Panel key={i} title={<Wording contest={props.contest} />}>
            {props.contest.rule === "motion" ? <MotionOutcome {...props} /> : <Winners {...props} />}
            <button class="button" onClick={() => setOpened(i)}>
              {t("showCount")}
            </button>
          </Panel>
        ) : (
          <ContestPanel key={i} election={election} unfinished={unfinishedIn(election, result, i)} {...props} />
        ),
      )}
    </>
  );
}

function ClassTurnout({ election, result }: { election: Election; result: Result }) {
  const { t, locale } = useText();
  if (!election.manifest.classes) return null;
  return (
    <section class="stack tight">
      <h3>{t("turnoutByClass")}</h3>
      <ul class="plain rows totals">
        {result.classes?.map((turnout, i) => {
          const { members } = turnout;
          const ballots = voted(turnout);
          const { title, weight } = at(election.classes, i);
          return (
            <li key={i}>
              <span class="name">
                <Own text={title} /> {weight > 1 && <span class="badge">{t("classWeight", { n: weight })}</span>}
              </span>
              <span class="figure">
                <span class="muted">{t("classVoted", { n: ballots, total: members })}</span>
                <strong>{turnoutShare(locale, ballots, members)}</strong>
              </span>
              <Bar share={ballots / Math.max(1, members)} />
            </li>
          );
        })}
      </ul>
    </section>
  );
}

/**
 * In version 3 the replicas signed a result without the lists between partners. Only a check of the whole record shows
 * whether those are there and true, so the page makes one if it can, and otherwise says that it has not.
 */
function MiddleLists({ ballots, checking: { news, start } }: { ballots: number; checking: Checking }) {
  const { t } = useText();
  useLayoutEffect(() => {
    if (!news && ballots <= MOST_CHECKED_UNASKED) start();
  }, []);
  const known = news && "report" in news && news.report.result;
  return (
    <>
      {!known && <Notice tone="warn">{t("resultListsUnchecked")}</Notice>}
      {news && <Finding news={news} />}
    </>
  );
}

export function ResultPanels({ board, checking }: { board: Board; checking: Checking }) {
  const { t, number } = useText();
  const { election } = board;
  const { value: pieces } = useWatch(
    (signal) => readResult(board, signal),
    () => undefined,
  );
  const result = pieces?.result;
  if (result?.classes?.some(({ claims, ballots }) => ballots > claims)) {
    return (
      <Notice tone="bad" title={t("forgedTitle")}>
        {t("forgedText")}
      </Notice>
    );
  }
  return (
    <>
      <Panel title={t("result")}>
        {result ? (
          <>
            <Notice tone="good" title={t("resultSigned")}>
              {t(election.cards.board.length > 1 ? "signedByMost" : "signedByOne")}
            </Notice>
            {election.rules.pairs && <MiddleLists ballots={result.ballots} checking={checking} />}
            <dl class="facts figures">
              <Fact label="ballots">{number(result.ballots)}</Fact>
              {result.on_paper && <Fact label="onPaper">{number(result.on_paper)}</Fact>}
              {/* These count members only with one box and no paper ballots, which the record keeps apart by contest. */}
              {election.boxes.length === 1 && !result.on_paper && (
                <>
                  <Fact label="blankBallots">{number(result.blank)}</Fact>
                  <Fact label="spoiledBallots">{number(result.spoiled)}</Fact>
                </>
              )}
            </dl>
            {result.on_paper && <p>{t("blankBelow")}</p>}
            {result.classes && (
              <p class="muted">
                {t("unfinished", { n: unfinishedIn(election, result) })} {t("unfinishedCaveat")}
              </p>
            )}
            <ClassTurnout election={election} result={result} />
          </>
        ) : (
          <Busy label="replicasAsking" />
        )}
      </Panel>
      {pieces && <Contests election={election} {...pieces} />}
    </>
  );
}

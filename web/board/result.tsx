/** The result: its totals, and each contest with the reasons for its outcome. Every figure here is signed. */
import type { ComponentChildren } from "preact";
import { useCallback, useLayoutEffect, useMemo, useState } from "preact/hooks";
import type { Board } from "../client/board.ts";
import { at, sum } from "../protocol/lists.ts";
import type { Election } from "../protocol/manifest.ts";
import { marginOf, votersIn, type Margin } from "../protocol/margin.ts";
import { isStv } from "../protocol/marks.ts";
import { wasInLot, orderOfElection, voted, type ContestResult, type Result, type Turnout } from "../protocol/result.ts";
import { Bar, Busy, Disclosure, Fact, Icon, Notice } from "../ui/parts.tsx";
import { explainRule } from "../ui/rules.ts";
import { OptionName, Own, useText } from "../ui/text.tsx";
import { useWatch } from "../ui/watch.ts";
import { ContestText, Wording } from "../ui/wording.tsx";
import { FindConstituency, sortContests, type Constituency } from "./constituencies.tsx";
import type { ContestProps } from "./figures.ts";
import { Panel } from "./panel.tsx";
import { OnlineOnly, PaperNote } from "./paper.tsx";
import { turnoutShare } from "./percent.ts";
import type { Pieces } from "./pieces.ts";
import { explainContest } from "./reasons.ts";
import { readDigest, readResult, resultParts } from "./signed.ts";
import { Stages } from "./stages.tsx";
import { Totals } from "./totals.tsx";
import { Finding, type Checking } from "./verify.tsx";

/** The page checks no larger record unless the reader asks, since a check takes every core. */
const MOST_CHECKED_UNASKED = 2000;

/** Counts the members who claimed a credential and cast nothing with it. */
const unfinishedAmong = (classes: readonly Turnout[]) => sum(classes.map(({ claims, ballots }) => claims - ballots));

/** Returns the classes that could vote in any of some contests, with their turnout. */
function electorateOf(election: Election, totals: Result, contests: readonly number[]) {
  return votersIn(election, totals).filter((voters) => voters.contests.some((each) => contests.includes(each)));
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
          !contest.constituency &&
          ` ${t("contestClasses", { names: text.list(voters.map(({ title }) => text.own(title).text)) })}`}
        {voters.some(({ weight }) => weight > 1) && ` ${t("contestWeighted")}`}
      </p>
      <PaperNote {...props} />
    </Panel>
  );
}

interface ContestsProps {
  election: Election;
  totals: Result;
  /** The contests' indexes in the manifest, and their results. */
  indexes: readonly number[];
  results: readonly ContestResult[];
  unabridged?: Pieces["unabridged"];
}

/** Of the contests that were too large to draw at once, it shows the winners, and one whole count at a time. */
function Contests({ election, totals, indexes, results, unabridged }: ContestsProps) {
  const { t } = useText();
  const [opened, setOpened] = useState<number>();
  const panels = useMemo(
    () =>
      indexes.map((i, place) => {
        const isAbridged = !!unabridged?.has(i) && i !== opened;
        const result = (i === opened ? unabridged?.get(i)?.() : undefined) ?? at(results, place);
        const electorate = electorateOf(election, totals, [i]);
        const margin = isAbridged ? undefined : marginOf(result, electorate);
        const contest = at(election.manifest.contests, i);
        return { i, isAbridged, contest, result, margin, unfinished: unfinishedAmong(electorate) };
      }),
    [results, opened],
  );
  return (
    <>
      {panels.map(({ i, isAbridged, ...props }) =>
        totals.incomplete ? (
          <OnlineOnly key={i} {...props} />
        ) : isAbridged ? (
          <Panel key={i} title={<Wording contest={props.contest} />}>
            {props.contest.rule === "motion" ? <MotionOutcome {...props} /> : <Winners {...props} />}
            <button class="button" onClick={() => setOpened(i)}>
              {t("showCount")}
            </button>
          </Panel>
        ) : (
          <ContestPanel key={i} election={election} {...props} />
        ),
      )}
    </>
  );
}

interface FetchedProps {
  board: Board;
  digest: Uint8Array;
  totals: Result;
  indexes: readonly number[];
  /** Stands above the contests, once they are proved. */
  children?: ComponentChildren;
}

/** Fetches some contests' results alone. */
function FetchedContests({ board, digest, children, ...props }: FetchedProps) {
  const { t } = useText();
  const { value: results, error } = useWatch(
    (signal) => resultParts(board, digest).contests(props.indexes, signal),
    () => undefined,
  );
  if (!results) return error ? <Notice tone="warn">{t("searchFailed")}</Notice> : <Busy label="replicasAsking" />;
  return (
    <>
      {children}
      <Contests election={board.election} results={results} {...props} />
    </>
  );
}

function ConstituencyResult({ name, contests, ...props }: Constituency & Omit<FetchedProps, "indexes">) {
  const { t, locale, number } = useText();
  const heading = useCallback((element: HTMLElement | null) => element?.focus(), []);
  const electorate = electorateOf(props.board.election, props.totals, contests);
  const [ballots, members] = [sum(electorate.map(voted)), sum(electorate.map((each) => each.members))];
  return (
    <FetchedContests {...props} indexes={contests}>
      <Panel
        title={
          <span ref={heading} tabIndex={-1}>
            <Own text={name} />
          </span>
        }
      >
        <Notice tone="good">{t("searchProved")}</Notice>
        <dl class="facts figures">
          <Fact label="turnout">{turnoutShare(locale, ballots, members)}</Fact>
          <Fact label="ballots">{number(ballots)}</Fact>
          <Fact label="members">{number(members)}</Fact>
        </dl>
      </Panel>
    </FetchedContests>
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
  const { shown, constituencies } = useMemo(() => sortContests(election.manifest), [election]);
  const inParts = constituencies.length > 0;
  const { value: signed } = useWatch(
    async (signal) => {
      const digest = await readDigest(board, signal);
      const pieces = inParts ? undefined : await readResult(board, digest, signal);
      return { digest, pieces, totals: pieces?.result ?? (await resultParts(board, digest).totals(signal)) };
    },
    () => undefined,
  );
  const result = signed?.totals;
  if (result?.classes?.some(({ claims, ballots }) => ballots > claims)) {
    return (
      <Notice tone="bad" title={t("forgedTitle")}>
        {t("forgedText")}
      </Notice>
    );
  }
  return (
    <>
      <Panel title={t(result?.incomplete ? "incompleteTitle" : "result")}>
        {result ? (
          <>
            {result.incomplete && <Notice tone="warn">{t("incompleteText")}</Notice>}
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
                {t("unfinished", { n: unfinishedAmong(result.classes) })} {t("unfinishedCaveat")}
              </p>
            )}
            {!inParts && <ClassTurnout election={election} result={result} />}
          </>
        ) : (
          <Busy label="replicasAsking" />
        )}
      </Panel>
      {signed?.pieces && (
        <Contests
          election={election}
          indexes={shown}
          totals={signed.totals}
          results={signed.totals.contests}
          unabridged={signed.pieces.unabridged}
        />
      )}
      {signed && inParts && (
        <>
          <FindConstituency all={constituencies}>
            {(chosen) => <ConstituencyResult key={chosen.name} board={board} {...signed} {...chosen} />}
          </FindConstituency>
          <FetchedContests board={board} {...signed} indexes={shown} />
        </>
      )}
    </>
  );
}
